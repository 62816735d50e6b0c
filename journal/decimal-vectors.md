# Decimal vectors

## Problem

`sum(balance)` cost 2 to 3 ns a row, and `sum(round(balance * apr / 36500, 2))` 182. A quotient has 16 to 21
digits and a scale that depends on its operands' leading digits, so each one was encoded as a datum and parsed
again by the next operator. `least`, `floor` and casts to floats used arbitrary precision or text for each row.

## Options

| Question | Option | Result |
|---|---|---|
| Where wide values live | A new kind of column and of `Value` | Not built: every operator would need it |
| | **Only between the operators of an expression, and into aggregates** | Chosen. A wide key is still encoded as a datum |
| Stored mixed scales | A second array of display scales | Not built: code that copies a column's integers would silently drop it |
| | **The display scale in the low bits of the integer** | Chosen. It costs 1 to 5 bits |
| Division | A 128-bit division for each row | Kept for wide operands |
| | **A float quotient, corrected by the remainder modulo 2^64** | Chosen. Eight rows at a time |
| Rounding and comparing a quotient | Exact for each row | Kept for undecided rows |
| | **A float estimate with an error bound first,** as geometric predicates do | Chosen |

## Figures

CPU nanoseconds for each row, of the scan node and the backend, on 3 million rows with four worker threads.
The machine had a load average of 60 to 350 on 32 cores, so compare only within a column.

The first table is from `python -m bench.ledger_suite --queries expressions --write-rate 0`, as means of 3 to 10 runs.

| Expression | Before | After | DuckDB, which divides in floats |
|---|---|---|---|
| `sum(balance)` | 2.3 | 2.7 | 9 |
| `sum(least(balance, 25000))` | 203 | 4.0 | 19 |
| `sum(balance * apr / 1200)` | 171 | 18.7 (11.6 by `perf`, seconds later) | 17 |
| `sum(round(balance * apr / 36500, 2))` | 182 | 5.7 | 52 |
| `avg(balance / nullif(principal, 0))` | 166 | 11.3 | 22 |
| `WHERE balance / principal > 0.8` | 224 | 3.0 | 14 |
| `sum(balance::float8)` | 318 | 4.0 | 11 |
| `GROUP BY floor(balance / 5000)` | 138 | 3.7 | 12 |
| A sum of stored mixed scales | 37 | 2.0 | 7 |

Each change by itself, switched off in one build, as medians of three at a load average of 350, where
`sum(balance)` cost 3.4:

| Change | Query | Without | With |
|---|---|---|---|
| Vector division | The sum of quotients | 55 | 16.3 |
| Float filter | `round`; `floor`; comparison | 26.6; 22.6; 16.9 | 6.5; 4.6; 3.1 |
| Batch sums for each group and scale, in place of rescaling each row | The sum of quotients | 16.9 | 16.3 |

The last gain is within the noise of that run. `perf` showed 13.1 against 11.6 at a lower load.

## Roofline

Memory is no limit: the two columns have 6 bytes a row. The exact sum of quotients needs about 110 vector
operations for 8 rows, three of them divisions, which is about 5 cycles a row at three operations a cycle. The
128-bit add to the row's group, the group lookup and the count take about 6 more. That is 3 ns at 3.7 GHz. With the
float filter, 30 vector operations and one add give about 0.9 ns. These are estimates from instruction counts. The
measured costs are 3 to 5 times as high. Each pass stores a 32 KiB vector and the next one loads it from
the second cache level, and under that load every core ran two threads. Fusing the passes is the next step.

## What that left slow

At the load of 350: a chain such as `sum(balance * (apr / 100) / 365)` 80, since the second division has a 26-digit
dividend (with `round` around it, the filter applies); `float8` to `numeric` 47; a quotient to `float8` 17; `max` of a
quotient 21; `stddev` of a quotient 410, since its squares exceed 38 digits.
A quotient as a key, in `count(DISTINCT apr / 12)`, costs 568, and cost 826 while its zeros were trimmed in arbitrary
precision. Over half of that is in the interner's lookups, one row at a time. It needs two-word keys in the group table.

## Mistakes that the differential tests found

- The dense aggregator's path for one group ignored display scales, and truncated sums.
- The join table copied a column's decoded mantissas with its packed interpretation. The packed form was chosen
  to be safe by construction, and was not: decoding and copying shared one function.
- A percentile sorted by the mantissas of single values, which now had different scales.
- Copying a few rows of a stored column dropped their display scales, so a top-N returned `8.00` for `8`.

## Limbs

One report of the analyst mix, with `sum(balance * (apr - c) / 100 / 12)`, broke the mix's p99 by itself. Of 44 business
formulas (`bench.arithmetic`), 35 cost over 15 ns a row and 17 over 100. Everything after the first division ran one row at a
time, since no vector instruction has 128 bits and each row had its own scale.

| Option | Result |
|---|---|
| A 256-bit mantissa | Not built. It would remove arbitrary precision, but not the scalar loops |
| More kernels for 128-bit mantissas, like [the one for division](../experiments/decimal-variants/mantissa_division.rs) | Not built. Each pair of widths and each operator needs one, and 38 digits remain a cliff |
| **Limbs of 12 digits in floats, aligned at the point** | Chosen. Sums need no rescaling, leading digits are visible, and the cost grows smoothly with the digits |

### Each change

CPU nanoseconds for each of 2 million rows, with four worker threads, at a load average of 30 to 110 on 32 cores. Each line
compares two builds in sequence. The first build ran once, and the others are medians of three, so differences of 20% are noise.

| Change | Formula | Before | After |
|---|---|---|---|
| General limb kernels | `chained_division`; `product_of_ratios`; `ratio_of_ratios` | 69; 319; 91 | 30; 34; 47 |
| | `monthly_interest`, one division: **a loss** | 12 | 21 |
| The same, and a variance squares the evaluated argument | `ratio_deviation` | 326 | 31 |
| Projections pass limbs on, and only kept rows become datums | `top_ratios` | 312 | 24 |
| A percentile of a quotient reads its float | `median_ratio` | 932 | 84 |
| One pass for narrow operands, limbs in the dense aggregator, aligned tiles (only measured together) | `monthly_interest`; `chained_division` | 21; 30 | 11; 21 |
| Group keys are looked up by their limbs | `quotient_key`; `distinct_quotients` | 46; 329 | 18; 75 |
| Powers and logarithms in pairs of floats | `geometric_mean`; `compounded_arrears`; `level_payment` | 3,531; 1,011; 300 | 83; 50; 62 |
| Division by 100 multiplies, and small divisors take shorter steps | `accrued_interest`; `tiered_reserve` | 25; 20 | 15; 11 |
| Sums of quotients by constants from residues | `monthly_interest`; `excess_spread` | 12; 15 | 5.7; 5.8 |
| The epoch of a difference builds no intervals | `years_since_origination` | 40 | 24 |

The largest lesson is the residues. Three rounds of tuning the division only regained what the 128-bit kernel had. A sum
does not need the quotients: the rounding error of `x / 1200` depends only on `x` modulo 3 and on the scale.

### What failed

- [Adding four words of a slot as one vector](../experiments/decimal-variants/vector-slot-addition.patch) took 20% of
  `monthly_interest`, against 8.5% for three scalar additions. The compiler kept the additions scalar, and transposing cost more.
- A loop over limbs in descending order silently ran scalar, at 40 ns a row instead of 11. The vector loop was in the
  binary, but its overlap check never passed. `list_descending` hides the stride.
- A NULL row raised the display scale of its group's sum. `tests/test_decimals.py` found that.

### Roofline

With both threads of a core busy, a thread completed about one vector instruction in 0.19 ns: a division step of 20
instructions for 8 rows took 0.48 ns a row. So 15 ns pay for about 600 instructions for 8 rows, and a grouped sum of one
column uses a fifth of that. An exact quotient of two columns needs about 150: 40 for leading digits and the scale, 35 for
each limb after the point, and 40 for the rest. That is 3.6 ns, and its kernel takes 4.2. Storing, converting and summing three limbs
and a scale take as much again. A long division takes about 200 instructions, and an exponential 270. So a formula with two inexact
divisions, or a power, cannot reach 15 ns in this design.

### PostgreSQL's error in powers and logarithms

A kernel may decide a row only if PostgreSQL rounds it correctly. These bounds, in units of the result's last digit, come from
`numeric.c`. `y` is the logarithm that is computed or exponentiated. The last column is the largest distance from a tie at which
PostgreSQL rounded wrongly, for operands of 20 digits, found by repeating the call with 44.

| Function | Source of the error | Bound | Calls | Observed |
|---|---|---|---|---|
| `exp` | About 12 terms with 8 guard digits, amplified by squaring | 6e-6 | 1,500,000 | 2.8e-8 |
| `ln` | The last product omits one partial product, with a factor up to `42 y` | 5e-6 `y` | 800,000 | 3.1e-6 |
| `log` | A quotient of logarithms whose weights are underestimated by one | 5e-6 | | Not measured |
| Fractional power | The logarithm's error times the exponent, and `exp` | 6e-6 + 1e-6 `y` | 600,000 | None |
| Integer power | One rounding for each squaring, with extra guard digits | 1e-7 | 7,000,000 | None |
| **Square** | `mul_var` at the final scale omits up to 16 partial products | 2e-3 | 2,000,000 | 2.1e-4 |

The first version missed the last line, and its correctly rounded square differed from PostgreSQL's in one of about 50,000 random
formulas. A new PostgreSQL version that changes these functions needs the table again.

### With all cores busy

The figures above understate the cost when 16 threads run the same kernels: before the residues, `monthly_interest` cost 12 ns with
four threads and 19.6 on the benchmark machine, the same as the 128-bit kernel's 20.5. With them it costs 7.0 there, and `vintage_yield`
fell from 41 to 24. That report costs 10 with four threads when a day has 120,000 loans, as at 300 million, since a batch then has one group.

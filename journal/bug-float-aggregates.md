# Float aggregates that depended on the row order

## Problem

`INSERT ... SELECT ... FROM totals WHERE total = (SELECT max(total) FROM totals)`, over sums of `float8`, inserted nothing in half of
its runs. The two scans of the view gave rows to threads in different orders, and floating-point addition is not associative.
PostgreSQL runs that statement serially, so it always finds the row. Variances and regressions had the same fault. So did sums
that were rounded twice: below a join or grouping sets, in the carries of a split window, and over partitions of `DISTINCT` values.

## Options

| Option | Assessment |
|---|---|
| Add in the order of tuple addresses, as PostgreSQL does | Not built. It is serial, and a join has no such order |
| A fixed reduction tree over segments | Not built. Compaction changes the segments |
| Round inputs to a few bins below the largest exponent | Not built. It is reproducible, but forgets small inputs, so the aggregate cache could not remove a large one |
| One full-width fixed-point number for each group | Not built. It takes about 270 bytes for a sum, and twice that for squares |
| A 128-bit cell for every 32 exponents, allocated when an input reaches it | Chosen |

A mantissa shifted by up to 31 bits leaves a cell 42 bits of headroom, so nothing carries. A square or a product has 106 bits, and goes
to two cells. NaN, both infinities and negative zeros are counts in further cells. A state is thus a sparse vector of integers: merging adds
two, and the aggregate cache subtracts them. The variance is `(n * sum(x^2) - sum(x)^2) / n` in arbitrary precision, which cancels without loss.

The plan has the state as an aggregate's result, and the rounding as a scalar function above it. So every rewrite that aggregates in two steps
rounds once. An ordered window still adds row by row, because PostgreSQL's result is then defined, and the exact one would differ from it.

## Cost

CPU time of the scan node in ns for each row, through SQL, on 3 million rows: the median, and the range of five runs. The load average was 60 to 80
on 32 cores, the two builds did not alternate, and only the old one had link-time optimization. So the ratios are rough.

| Query | Before | Exact |
|---|---|---|
| `sum`, one group | 12.5 (10.7-12.9) | 8.7 (7.4-10.3) |
| `sum`, 1,024 groups | 6.9 (5.2-9.4) | 13.1 (11.7-14.7) |
| `stddev`, 1,024 groups | 17.9 (14.4-24.5) | 21.0 (19.5-22.1) |
| `corr`, 1,024 groups | 22.3 (21.3-26.7) | 73.1 (64.7-79.9) |
| `sum`, a million groups | 105 (98-176) | 530 (513-560) |

Before the closure for each row was forced inline, the second and third rows measured 18.6 and 30.2.

The last two rows are regressions, and are not profiled. A point updates nine cells. With three rows in a group, the likely cost is that of
encoding, merging and rounding a state of about 54 bytes where there were 8. Untried: a typed pair of columns for sums within one or two cells,
and rounding those without arbitrary precision.

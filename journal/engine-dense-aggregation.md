# Aggregating on stored codes

## Problem

`delinquency_by_dealer` took 4.8 to 5.5 ns of CPU for each row. A loop written by hand for its
encodings took 3.2 to 3.6 ns in the same rounds. The engine decoded each column to 64 bits, gathered
group numbers from an array, and made one pass for each `FILTER` clause.

All figures are from the `ledger` example with 20 million rows and 8 threads, in ns of CPU for each
row, as the range of three alternating rounds. The load average was 190 to 375 on 32 vCPUs.

## Limits of the machine

| Measurement | Result |
|---|---|
| Reading 160 KB pieces in random order, 8 threads | 27 GB/s (median), 38 (best); 30 and 47 with a prefetch 2 KB ahead |
| Adding to random slots of 1, 2, 3 and 4 words, 10,000 slots | 0.53, 0.87, 1.4 and 1.8 ns |
| The same with 4 slots | 0.78, 1.2, 2.2 and 2.6 ns |
| The same with 8 copies of each of the 4 slots | 0.60, 0.94, 0.83 and 1.1 ns |

So the query's 7 bytes cost about 1.9 ns on that day, and each word of state about 0.4 ns.

## Design

A row's slot is computed from the codes of its keys, with one more bit for each filter. The count and
the sums are signed bit fields of as few words as their bounds allow, and are unpacked before they can
overflow. The query above updates one word for each row, not four.

[The first design](engine-aggregation.md) rejected direct slots because key ranges and dictionaries
change between morsels. That objection disappears if the table may simply be output as partial results
and replaced. A new table must be paid for by earlier rows, at 8 slots for each.

## Each change by itself

Each "without" column disables one path in the otherwise complete engine.

| Query | Before all | After all | Without dense slots | Without linear terms |
|---|---|---|---|---|
| `delinquency_by_dealer` | 4.8–5.5 | 2.8–3.0 | 5.6–6.8 | |
| `aging_by_region` | 10.2–11.9 | 8.1–8.5 | 8.9–11.1 | 8.9 |
| `monthly_collections` | 2.6–2.7 | 1.5–1.7 | 2.1–2.6 | |
| `reconciliation` | 2.0–2.1 | 1.2–1.5 | 1.3–1.4 | 2.2–2.3 |
| `other_pricing_summary` | | 6.5–7.8 | 9.0–10.1 | 10.3–11.5 |
| `dealer_exposure` | 0.55–0.66 | 0.51–0.61 | | |

*Linear terms* fold constants and changes of scale into the coefficients of an operand's codes, so
`price * (1 - discount)` is one pass. Counting NULLs outside the words, and giving each copy of a slot
its own capacity, later took `aging_by_region` to 7.5 (one run).

On TPC-H, a profile showed 28% of query 6 in converting dates to timestamps, because
`date + interval` is a timestamp. The planner now compares a date with a constant midnight as a date.

The example hid one cost. After a parallel load, a segment of `payments` spans several months, and month
starts are too far apart for dense slots. Grouping by the index of the period lowered `monthly_collections`
on a cluster with 10 million rows from 129 ms of CPU to 30 and 36 ms.

## Shared passes

Concurrent queries could read each morsel from memory once. The `resident_` variants repeat two morsels,
which removes all memory traffic, so they bound the gain for any number of queries:

| Query | From memory | From the cache | Largest gain |
|---|---|---|---|
| `delinquency_by_dealer` | 2.8–3.0 | 2.0–2.6 | 1.2x |
| `aging_by_region` | 8.1–8.5 | 7.6–8.5 | 1.05x |
| `reconciliation` | 1.2–1.5 | 0.7–0.9 | 1.6x |

They were not built. The gain needs queries on the same columns at the same time, and a short query
would have to move at the speed of a long one.

## Wrong guesses and failures

- `Bounds::from_values` had never been vectorized: with `Ord::min` and `Ord::max` the compiler emitted a
  scalar loop, and with `if` it did not. It was 11% of the samples of a large grouping.
- After each copy of a slot got its own capacity, the copies were still added up before unpacking, which
  overflowed. No test noticed, and neither did one notice a seeded bug that never unpacks. The test
  written for the seeded bug found the real one before it was committed. The tests found the other ten
  of eleven seeded bugs in the dense slots, the cache, the bypass, partitioning and linear terms.
- Untried: 24-bit codes, which would save a quarter of the traffic for most money columns; dense `min`
  and `max`; dense sums of a `CASE` with mixed scales, which still costs 7.5 ns.

# Windows, sorts, percentiles and set operations on scan nodes

## Problem

One backend evaluated every window function, set operation and `LATERAL` subquery, and so also each join and
aggregation above one. Percentiles were sorted by one thread of the coordinator. These queries took 5 to 20 times
DuckDB's time.

## Results

`taskset -c 16-23 python -m bench.ledger_suite --loans 1000000 --payments 4000000 --write-rate 200`. The 32-vCPU
machine had a load average of 70 to 300 from other work, so times are inflated and vary by a factor of two between
runs. "Before" is one run of 0.1.0, and "after" the median of five. All answers equalled DuckDB's. Each row depends
on one change, although scheduling, placement and decimal arithmetic also changed in between.

| Change | Query | CPU ms before | CPU ms after | Time / DuckDB before | After |
|---|---|---|---|---|---|
| Window operator, with the join above it | `latest_payment` | 13,500 | 998 | 7.99 | 0.24 |
| Frames | `moving_average` | 17,130 | 678 | 10.52 | 0.09 |
| Two windows on one exchange | `roll_rates` | 760 | 118 | 1.50 | 0.22 |
| Rank filter | `rank_within_dealer` | 2,000 | 64 | 4.88 | 0.21 |
| Ranges and carries | `deciles` | 1,170 | 108 | 8.26 | 0.32 |
| `DISTINCT ON` as a window | `distinct_on` | 2,470 | 860 | 0.63 | 0.15 |
| Histogram percentiles | `percentiles` | 1,250 | 180 | 5.14 | 0.88 |
| Arrays of fractions | `percentile_array` | 1,350 | 60 | 17.01 | 0.66 |
| Bitmaps | `count_distinct` | 520 | 196 | 0.32 | 0.08 |
| Set operations as a grouping | `lapsed_loans` | 860 | 350 | 4.89 | 0.67 |
| `LATERAL` top-N | `lateral_top_n` | 2,350 | 224 | 6.27 | 0.42 |
| `LATERAL` aggregates | `lateral_aggregate` | 2,260 | 148 | 10.23 | 0.36 |
| Range joins ("before" already has local inputs) | `date_spine` | 1,623 | 106 | 1.06 | 0.06 |

Over 21 queries, the geometric mean was 0.26 of DuckDB's time and 0.41 of its CPU time, and the worst 0.88. An earlier
run, without the last row's change, gave 0.38, 0.51 and 1.27. A loaded machine costs DuckDB more elapsed time than it costs
us, so the CPU ratio is the safer figure. Nothing was measured above four million rows. Large sorts and `unnest` were not timed.

A window should need about 25 ns a row: two partitioning passes, a radix sort in the cache, and a gather for each column.
`latest_payment` took 120 to 250 ns here, with its join and aggregation. Its profile is flat. The largest items were
the kernel's zeroing of new pages (10%) and the sort (11%).

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Sorting | A parallel merge sort with spilled runs: a second spilling mechanism, and passes through memory | Hash partitions of the existing exchange, cut into buckets that one thread sorts in its cache |
| The window's output | A stage of its own, which encodes and stores every row again | Each bucket is a deferred morsel of the next pipeline |
| Few, large partitions | Segment trees over one shared sorted array. They cover every function, but only within one node's memory | Ranges of the first key, and a join that adds the totals of earlier ranges. `lag` and moving frames use [slices](#slices) |
| Percentiles of large groups | Exchanging every value | Three scans, and an exchange of the target buckets only |
| Distinct counts | `bit_or` by 64-bit word in the general aggregation. With 64 threads, each would see less than one row for each word | Pages of 65,536 bits, merged on each node |
| Range joins | An interval tree in the probe | Segments as equality keys, so every join kind works unchanged |

`DISTINCT ON` used to join the input with its own `max` for each group, and left ties to PostgreSQL. That read the input twice
and could not be a subquery, so it was removed.

## Slices

Ranges cannot serve `lag`: a row's neighbor can be any number of empty ranges away, and ties cannot be split. So the task
sample-sorts its rows on all cores, and cuts the order by position, with margins. On 4 cores of an idle virtual machine, with 3 million
rows and six runs each, in two alternations:

| Window | One core for each partition, ms | Slices, ms |
|---|---|---|
| `lag` over one partition | 265 to 856 | 121 to 140 |
| A sum of 31 rows, with 85% of the rows in one partition | 285 to 524 | 188 to 202 |

Gathering a slice's rows took 35% of the second query. It now uses vector loads, whose gain is unmeasured. Concatenating and normalizing
are parallel only by column, and packing the keys is serial.

## Wrong guesses

- The last percentile pass was expected to be cheap. Its `IN` list of target buckets took 36% of the query, because the list
  was searched for each row. With a truth table, `percentiles` went from 310 to between 120 and 180 ms of CPU. Vectorized
  casts arrived at the same time.
- The range join did nothing for `date_spine` at first. Without keys, the cost model saw no reason to build on the small side,
  so twelve probe rows met four million build rows on one core.
- The insertion sort after the radix pass took 9% of a window query. It was replaced by counting inversions in vector passes.
  The gain, 620 to 540 ms, is within this machine's noise.
- All of the ten shortest differences that the new SQL generator first found were its own faults: `ntile` over ties, and an `id`
  column that updates make non-unique. A later run of 17,370 queries, of which 1,107 pushed a window function, found no wrong value.

## Not done

- `INTERSECT` and `EXCEPT` of dense integers use hash tables, and take more CPU time than in DuckDB. The bitmaps would fit.
- Ranges are equal parts between the extremes, so a sentinel such as `9999-12-31` puts most rows into one. Sampled splitters would not.
- Range joins of two large inputs test every pair.

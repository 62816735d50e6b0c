# What TPC-H showed about the operators

## Problem

At scale factor 10 on 16 cores the geometric mean was 0.57 of DuckDB's time, against a target of 0.4. A log of each stage, at scale
factor 5 on a virtual machine with 8 cores, showed most queries using under half of the cores. Index builds had serial phases, and
ran once for the pilot and again for the other shards.

## Changes

Elapsed / CPU milliseconds on that machine, from one series of 7 runs for each build. **Its speed drifted by up to 40% between series,** as the unchanged Q1
showed: 24, 28, 34 and 33 ms. The changes were built in three groups and were not switched off singly. So each row names the query or stage in which
the profile showed that cause, and other changes contribute to it.

| Change | Measured on | Before | After |
|---|---|---|---|
| Parallel zeroing and ranking of blocks, probes on stored codes, prefetched gathers | `collections_by_dealer`, 30 million loans | 38 / 172 | 29 / 128 |
| Join tables kept after the pilot | Q12's join stage | 20 / 49 | 7 / 22 |
| Tests against constants before comparisons of two columns | Q12's scan stage | 13 / 80 | 8 / 37 |
| A filter for each column of a composite key, and lookups priced by the rows that pass it | Q9 | 130 / 596 | 86 / 329 |
| A semi or anti join priced as a bitmap | `loans_without_payment`, 30 million payments | 51 / 222 | 14 / 51 |
| Bypass predicted from the duplicates in the first 2,048 rows | Q13 | 155 / 945 | 56 / 318 |
| | `lapsed_payers`, 30 million payments | 29 / 127 | 16 / 49 |
| Aggregation below the join, and a grouping by a unique key as a projection | Q10 | 96 / 417 | 41 / 141 |
| `substring` and `trim` without an allocation for each row | Q22 | 77 / 323 | 50 / 197 |
| A shared CTE stays on scan nodes, and is charged once | Q15 | 31 / 87 | 22 / 70 |
| Temporary columns share their input's dictionary | Q16 | 103 / 329 | 62 / 198 |
| The bitmaps of distinct counts merged on all threads | `paying_loans`, 30 million loans | 42 / 89 | 23 / 68 |

A gather of 4-byte values from memory, in ns for each value, in two runs of a separate program:

| Selected rows | Plain loads | Prefetch 32 ahead | 128 ahead | The whole batch first |
|---|---|---|---|---|
| 1% | 5.4, 11.4 | 4.6, 5.5 | 2.9, 2.9 | 6.8, 7.6 |
| 15% | 1.2, 1.5 | 1.4, 1.6 | 1.2, 1.3 | 1.7, 2.1 |
| Random | 6.0, 10.0 | 4.5, 5.3 | 2.4, 2.5 | 5.8, 5.9 |

## Shared CTEs

Equal aggregations already ran once, but each reference to a CTE kept only its own columns, so the plans differed. PostgreSQL
also charges every plan for the CTE, and the scan was charged again for each reference. So Q15 passed 100,000 rows through the backend twice.

A cache on scan nodes across the scans of one statement would also cover views and the remaining subqueries. It was not built: it
needs one coordinator for the whole statement, and a message at its end.

## What failed

- **32-bit lanes for random probes.** Q17 stayed at 90 ms of CPU. Its key test takes 0.9 ns a row, and a bare loop of scalar loads takes 0.55 to 0.8.
  A gather instruction takes 0.8 to 1.4.
- **Loading by one session hid a cliff.** With twelve, the zone maps of `l_orderkey` were too wide for dense tables, and Q18 took 506 ms at scale factor
  10, against 107 before. Summing runs of equal keys needs no zone map. At scale factor 2 on a busy machine, that stage went from 485 and 425 ms of CPU to 68.

## What remains

Short queries still use about a third of the cores. Their coordinating thread has a fifth of the workers' CPU time, in a flat profile: waking workers for
each of several passes, listing segments, and small merges. Every scan stage also waits for its pilot, and planning takes 2 to 4 ms.

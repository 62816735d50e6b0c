# The analyst mix, and how its answers are checked

## Problem

The six ledger queries were fast, yet eleven ordinary reports on another schema had a p99 above 90 s. A benchmark for the
main job needs slow and heavy queries beside short ones, and has to check answers at 300 million rows under writes.

## Decisions

There are 48 templates in four weighted classes. Twelve were written from the schema alone, by a model that had not seen
the engine, and `--skip-held-out` leaves them out of the runs that guide tuning. Clients use `auto`, so a bad choice of plan
counts. A failed query's time counts in the percentiles too.

| Oracle | Result |
|---|---|
| The page path in the same snapshot | Exact, scales included. It reads the whole table for each template, so it is for small sizes |
| A trigger that records changes, replayed into DuckDB | Used by `bench.scans`. It slows the writes, and needs a pause for its first copy |
| One snapshot held during the run, then copied from pages to DuckDB with `as_of` | The default. It reads the pages once, and works on any number of machines |

DuckDB divides decimals in floating point. So where it returns a float, the comparison allows one unit of the last displayed
digit, or a relative 1e-7. All other values must be equal.

## What a small size hides

At a twentieth of the size, CPU time predicted the aggregates well and the joins badly: limits on memory turn a
broadcast into a partitioned join only at full size. See [join builds](join-builds.md).

# The aggregate cache

[A cache that applies changes](aggregate-cache-changes.md) has replaced this design.

## Problem

Dashboards repeat the same aggregates, while about 0.04% of the rows change in a second. With uniform
updates, that touches every segment.

## What to store

| Option | Assessment |
|---|---|
| A result for each segment | Unmeasured. 5,000 groups for each 40,000 rows leave an eighth of the work |
| One result, and subtract a segment when it is replaced | Unmeasured. It must keep replaced columns alive |
| Results for about eight blocks of segments, corrected by the difference of visibility bitmaps | Chosen |

A segment is recognized by the addresses of its immutable columns, which weak references keep from being
reused. So the cache needs no invalidation and no LSN, and an older snapshot is corrected like a newer
one. A block that loses a segment is scanned again. Segments of different sizes go to different blocks,
because small ones are soon merged. The changed rows of all segments are copied into one batch.

## Exactness

Subtraction cannot lower a sum's display scale, cancel an infinity, or replace the representative of the
keys `1.0` and `1.00`. Grouping by scale as well would handle the first and last, and is unmeasured. The
cache instead requires one scale in a block, and expressions that preserve that. Hidden counts tell when a
group disappears or a sum becomes NULL.

The first run of a plan stores only the plan, so queries with varied parameters do not fill the cache.

## Measurements

The `ledger` example with 100 million rows and 8 threads, and 0.04% of the rows changed between runs.
Medians of one round, at a load average of 195 on 32 vCPUs:

| Query | Uncached ms | Cached ms | Uncached CPU ns/row | Cached CPU ns/row |
|---|---|---|---|---|
| `delinquency_by_dealer` | 45 | 9.7 | 2.42 | 0.20 |
| `monthly_collections` | 38 | 7.9 | 1.32 | 0.19 |
| `reconciliation` | 31 | 15 | 1.19 | 0.30 |

Through SQL with 10 million loans and payments and 2,000 commits a second (`python -m bench.scans queries`,
two runs), `delinquency_by_dealer` fell from 18.3 and 18.6 ms to 8.7 and 9.9 ms, and `monthly_collections`
from 11.5 and 16.3 ms to 2.6 and 6.2 ms.

The goal was a factor of 10 in elapsed time, and it is missed. What remains is proportional to the number
of segments: listing and checking them on the calling thread, and reading two bitmaps for each. Getting
below that needs a log of changed rows for each table, so that a query does not visit every segment.

## Two scan nodes

With 100 million loans, `monthly_collections` took 23 ms with the cache and 14 ms without. A hedge for another node's shards replaced the
node's own blocks, which could explain that, and an entry now keeps the blocks of other shards. But in the next run `delinquency_by_dealer` was slower
with the cache, 61 against 39 ms, so the cause is not established. The benchmark times only the third to seventh runs, and the second node builds its blocks in the third.

On one node, the profile of a cached query is flat: merging the groups of the blocks, visiting each segment, and waking threads.

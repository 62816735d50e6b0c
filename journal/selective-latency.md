# The latency of selective queries

## Problem

On separate machines, the selective class of the [analyst mix](component-benchmarks.md#the-analyst-mix) had a median of 39 ms and a p99 of 142
to 363 ms at 2,000 commits a second. The target is 50 ms. With round trips of 2 to 3 ms, the lower bound is about 8 ms: one each from the client
to the reader, from there to the writer, and to a scan node. Reading the code found many more.

| Sequential round trips | Before | After | Change |
|---|---|---|---|
| The size of each fork that had grown, in each backend | 1 each | 0 | The follower keeps the last 14 sizes of each fork in shared memory |
| A backend's first query on each scan node | 5 | 5 for the first node only | The other handshakes run during that query |
| Its first read from each storage node | 5 | 0 | They run together when the session starts |
| A scan node asks for the log, for the pilot and again for the other shards | 2 | Mostly 0 | One subscription with batches every 2 ms, instead of 16 with 10 ms |
| One key in 37 partitions, with cold buffers | Over 100 | 5 | All B-tree lookups of a plan descend together |

## What each change gained

Each cell is one run, with p50 / p99 in ms, under 12,000 commits a second. The sizes and the handshakes were not timed by themselves.

| 300 million payments, 50 s | Selective | Freshness wait |
|---|---|---|
| Sizes, scan handshakes, prefetched lookups and value indexes | 34 / 200 | 10.2 / 141 |
| And one subscription | 31 / 158 | 8.1 / 30 |
| And storage handshakes, a release build, a shorter TCP retransmission timeout and the client's fix below; 150 s | 26 / 92 | 8.3 / 25 |

## Lookups in many partitions

| Option | Result |
|---|---|
| Scan the `loan_id` column | The previous choice. It reads 1.2 GB for 15 rows |
| Send the search key to a storage node | Not built. An index's stripes are on different shards, and storage has no comparison functions |
| Make `Append` asynchronous | Not built. Index scans would have to suspend inside the access method, which is no hook |
| Descend all indexes before the executor runs, and only prefetch | Chosen. It uses `_bt_compare`, needs no patch, and cannot change a result |

Keys that come from an outer row or from an `IN` list are not prefetched. The planner still reads the metapage of each *empty* index in every
statement, and a session's first statement on a reader that has just started made 237 round trips, mostly for catalogs and metapages.

## Value indexes

Every segment contains every dealer, so zone maps and Bloom filters skip nothing, and one dealer costs a scan of 600 MB. A segment's column now
gets a list of its rows by value after four equality scans. The candidates of many segments are gathered into one morsel.

That alone left the two dealer templates at 37 and 42 ms on idle nodes. The profile showed 32 ms of CPU time for gathering, on all
cores, and 14 ms on one thread for listing the 4,600 segments, nearly all in cache misses. Threads now share the listing. There is no run of the same
build without the indexes, so their own gain is unmeasured.

## One subscription

Sixteen subscriptions made a query wait for the slowest of 16 deliveries, and the log nodes sent each commit 128 times. With one, each shard
would decode all records. So a first pass notes each shard's runs of records, and shards apply a large batch concurrently. One connection
can limit a bulk load on a slow network, which is what `scan.log_subscriptions` is for.

## What remains

With the writer saturated, `SELECT 1` on it took 5.4 / 12.9 ms, against 2.4 / 3.6 ms when it was idle. On the reader, which has to ask the
writer and then wait for the log, it took 7.8 / 24.7 ms. So half of the target is gone before planning starts. With 30 sessions that think for
1 s, and without the held-out templates, the class had 23 / 93 ms at 15,500 commits a second and 17 / 53 ms at 2,000.

Not tried: planning at the previous position while the writer's answer is under way, several freshness requests in flight, and keeping a
core of each scan node free.

## Wrong guesses

- A p99 of 63 ms for a statement without work was most likely the benchmark's own. It parsed pgbench's log while the last queries ran, in the same interpreter.
- One scan node had a queue of over a minute while seven idled. That looked like routing that ignores queue lengths, and such routing was
  replaced. The cause was an interrupted `add-nodes`, which had left one serving node. With all eight, the aggregates' p99 was 600 and 652 ms before that
  change, and 472 and 503 ms after it, with other seeds.

# Exchange between scan nodes, and hedging

## Problem

Every build side and every partial aggregate passed through the coordinator. A build side was limited to 1 GiB, nothing spilled,
an aggregation could only be the root of a plan, and a paused node delayed each query by 2 s.

## Pull or push

| Option | Outcome |
|---|---|
| Producers stream to consumers that run at the same time | Not built: it needs flow control across all pairs of nodes, and a choice of strategy from estimates |
| Producers keep their output, and consumers fetch it | Chosen: exact sizes are known first, spilling is the same code, and a hedge's loser is simply never read |

Stored rows belong to the connection that produced them, so they need no lease. A lost holder restarts the query. Recomputing only
its part would save at most half of the time, and was not built.

## Broadcast or partition

Eight single-threaded nodes on a shared machine, 6M loans as the probe side, CPU ms of all nodes, two alternated runs:

| Build rows | Broadcast | Partitioned |
|---|---|---|
| 0.17M | 74, 55 | 156, 174 |
| 1.5M | 472, 530 | 234, 422 |
| 6M | 1,327, 883 | 454, 522 |

The rule that a partitioned row costs two broadcast rows puts the crossover at 2M, somewhat above the measured one.

Loopback hid the real cost. On 16 machines with about 200 MB/s each, three `collections_by_dealer` a second had a p99 of 19 s: the
recent payments lie in one or two stripes, whose nodes sent all of them to every node. Each fetch now carries a bitmap of the
node's own probe key ranges. For the 1.5M rows above, a query sends 23 MB, against 84 MB computed for the whole broadcast, and takes
370 to 400 ms of CPU. Zone maps alone would not do, because one updated row widens a segment's range to the whole table.

## Hedging

`python -m bench.scan_scaling --loans 6000000 --node-counts 8`, latencies in ms at 40% of the peak rate, with one node paused:

| State | p50 | p99 | p99 with all nodes |
|---|---|---|---|
| No hedging | 1,316 | 2,759 | 35 |
| Hedges limited to 5% of calls | 35 | 2,244 | 88 |
| No limit around a node without heartbeats | 38 | 2,245 | 40 |
| A hedge can be hedged again | 15, 18 | 425, 51 | 35, 28 |

The limit was the wrong guess. A slow call for two shards was hedged on two nodes, one of them the paused one. The other hedge won
and cancelled the original, which left a shard with only the paused node.

A session whose coordinator is paused still waits 400 ms, down from 5 s, which fits the 425. A shorter timeout would restart queries on busy machines.

## Row streams

A second follower returns the same rows in another order, so a position cannot resume a stream. Hashing every delivered row would
slow every stream, so the coordinator only copies the encoded chunks to disk, and builds the multiset after a failure. The first
version kept whole rows in it, and the cluster test failed whenever they exceeded its 16 MiB. It now holds keyed 128-bit hashes.

That version passed on each unmatched row at once, so a row that recurred with other bytes reached the client twice before the
error. Hashing varlena payloads removes differences in headers and compression, but not in a float sum. Unmatched rows now wait
on disk until all delivered ones have recurred. The client can stall until the repeated stream ends; that delay is unmeasured.

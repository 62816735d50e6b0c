# Scaling out across machines

Every earlier figure came from one machine. The question was whether 300 million rows, 300 scan clients and a
saturated writer work with one node on each machine. The machines and the final figures are in
[benchmarks](release-figures.md#separate-machines). This file has what went wrong on the way.

## Loading

| State | Heap MB/s | Limit |
|---|---|---|
| First attempt | 34 | The writer's machine sent only 35 MB/s on a connection |
| One of three log nodes stopped | About the same | Wrong guess: the limit was for each connection, not for the machine |
| The writer on a machine with 200 MB/s a connection | 44 | One log node, at 3.3 of 4 cores |
| A record index 8 times as large and a 512 MiB log tail, changed together | 80 to 100 | Not determined |

A log node decodes the end of the WAL once for all filtered subscriptions. That index covered 41 MB of bulk
WAL, but the writer lets storage lag by 128 MiB. A subscriber that fell behind the index decoded the whole WAL
again on its own, which slowed the others until they fell behind too. Also, 28 of 32 subscriptions sat on one
log node, because they moved on after any failure and never moved back.

Raising only the constant was a mistake: each lagging subscription's private index had the same limit, and with
64 scan nodes on one machine the log nodes grew to several GB and the writer lost its lease. Now the shared
index covers the permitted lag, a private one holds one batch, and each subscription returns to a home node.
The three log nodes then had 25, 24 and 22 connections.

## The large join

Its build side is a month of payments, 1.4 to 2.8 million rows in a few stripes. Every node fetched all of them,
about 450 MB for a query. On loopback that had gone unnoticed.

| 300 clients, 10% large joins | Join p50 / p99 | Aggregate p99 | Failed joins |
|---|---|---|---|
| Every node fetches the whole build side | 5.7 / 19.3 s | 10.9 s | 36 of 153, out of memory |
| Each fetches the rows within its own key ranges | 0.5 / 4.4 s | 2.3 s | 0 of 289 |
| No joins in the mix | | 0.3 to 0.4 s | |

## The remaining tail

Alone, the heaviest aggregate takes 65 ms and the join 170 ms, and the mix needs 24 of 64 cores by those
costs. Under load the nodes used about 31. Per-second CPU samples showed the slow periods to be real saturation
of the slower machines, for 5 to 8 s, with almost no stolen time. Each query waits for its slowest shard, and
hedges are capped at 5% of calls. Ordering long queries by deadline gave 1.8 and 4.1 s against 2.1 to 2.3 s, which
is within the variation between seeds. The aggregate cache gave 1.8 s against 4.1 s on one seed, without a
better median. Not tried: choosing the less busy of a shard's two followers, and more shards than nodes.

## One shard for each node

16 shards on 16 scan nodes was the wrong choice. A lost node's whole load goes to one other follower. From half
busy that is overload, and p99 went from 2 s to 40 s; without joins it tripled. It probably also holds the
throughput at 77% of linear, since nothing evens out a slow machine. Several shards for each node should spread
both, but the count is fixed at creation and this is unmeasured.

## Cold storage nodes

`add-nodes` waits until a new storage follower has applied the log, not until it has pages. After growing from 2
to 8 nodes, uniform writes had to hydrate all 47 GB, and ran at 157 commits a second for 40 s, with stalls of 13 s.
The hedges of that period left both followers warm, which is the likely reason why a later restart of one node cost little.
Warming a follower before the switch would remove the stall, and is not built.

## Concurrent placement changes

Two `remove-nodes` commands started together. The second replaced the first one's change, as designed, but the
first kept waiting for loads that had been cancelled, with an hour's timeout. It now polls the record and fails.

## Sixteen scan nodes with stripes

The questions: do 16 scan nodes under `adaptive` give 90% of the sum of their separate throughputs, and what do the loss or the addition of one, a
cold scan, or too little memory do to the p99 at that size? One machine cannot answer them, because 64 scan cores and 16 disks do not fit in it.

Each scan node had 4 cores. The writer with three log nodes, the reader, a storage node, and the test store with another storage node had 8 each. The network was a tunnel that used those cores, and some
machines lost up to half of their CPU time. There were 32 shards, 40 million loans, as many payments, and 1,000 commits a second.
`bench.scan_interference` ran the analyst mix under `lakeshared.columnar = require`, without `unreconciled_loans`, whose index plan only `auto` abandons. It checks no answers.

| At 140 queries a second, 10 s each | p99 in ms | Selective p99 | Failed |
|---|---|---|---|
| Undisturbed | 327 to 575 | 65 to 103 | 0 |
| A node is killed | 681 | 469 | 0 |
| It returns with an empty disk | 455, then 544 | 133, then 117 | 0 |
| A cold scan of 120 million rows (1.5 s) | 434 | 64 | 0 |
| A cold scan of 5,000 partitions (1.2 s) | 650 | 78 | 0 |

The returning node took 13 s to decode what the others had scanned. With those partitions, periodic work on 160,000 idle tables took 13% of each node.

In a closed loop with 12 clients a node, four single nodes did 12.5, 20.3, 17.7 and 20.5 queries a second, and sixteen 251 and 243: 87% of linear.
A trial build that spread a stage over only as many nodes as had no waiting query did about 350. That run had no writes and newer operators, so it does not
show the gain of the change, which was left out.

## Sixteen empty nodes on a slow store

All nodes started empty under 128 to 192 clients, and the store's machine sent 70 to 100 MB/s. Requests timed out after a second of silence and started over, and each left a socket with unsent data behind.

| Build | Outcome |
|---|---|
| Up to 1,024 downloads a node | Scans timed out and took the row path. 115 of the first 149 queries failed after 300 s |
| A limit on the count, lowered by slow successes | 14,000 orphaned sockets, and about 15 MB/s reached the caches. Small requests raised the limit, and failures did not lower it |
| A limit on the bytes, lowered by failures too | 18,000 orphaned sockets. This run had log files to replay, and their reads have no such limit |
| The same build, with all stripes imaged and no writes | No failed query and 24 orphaned sockets. 510 queries started in the first 18 s, and 5,070 in the next |

The limiter has since moved to the object store client, and reads of log files have an instance of their own, so that they never queue behind columns. A call waits for one
permit at a time, and a scan's timeout restarts whenever a download ends at the limit. One empty node then summed a table with 43 MiB of log files through a proxy
that shared 1 MB/s among all connections. Before, the scan failed after 46 s with "still loading". Now it answered after 47 s, with 393 connections instead of 493.
That is one run each, and does not separate the limit from the timeout.

Many empty nodes were later run on one busy machine, behind a proxy that shared 4 MB/s among all of their connections. The table had 500,000 rows, 17 MB of images and 21 MB of log files.
Each node had four clients, which each ran three scans under `require`.

| Nodes | Blocks in a stripe | Failed scans | First and last answer | Downloaded | Connections |
|---|---|---|---|---|---|
| 8 | 256 | 0 of 96 | 26 and 55 s | 156 MB | 176 |
| 16 | 16 | 0 of 192 | 60 and 103 s | 322 MB | 7,251 |

Each is one run, without writes. A first run with 16 nodes exhausted the proxy's 1,024 descriptors, so that it accepted no connections, and 184 scans failed.

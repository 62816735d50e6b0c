# Which scan nodes run a query

## Problem

Every query ran on every scan node. A join sent its build side to all of them, over a network that carries a few hundred
MB a second and uses the nodes' cores for it, and each stage waited for the slowest node. The
[analyst mix](component-benchmarks.md#the-analyst-mix) collapsed on both shapes of the ledger. The new scheduler, expressions
and operators alone did not cure that: see the first row of each table below.

## Options

All four are settings of `scan.placement`. They share one mechanism, a list of followers for each shard, so the stored
placement kept its format, and a node with another setting is only slower.

| Placement | Idea |
|---|---|
| `fan_out` | As before, but each shard goes to the less loaded of its two followers |
| `groups` | Each group of nodes holds a copy, and a query goes to the least busy group |
| `largest_table` | All nodes hold everything and share the largest scan. Each computes the build sides for itself |
| `adaptive` | Groups of one, but a stage borrows other nodes if a pilot on one shard shows much work and little exchange |

The pilot replaces estimates. The planner knows neither the cost of an expression on a scan node nor the number of groups
well enough, and a history of plan shapes would be wrong for each new parameter. It costs a serial sixteenth of the work.

## Figures

300 clients, 2,000 commits a second, the 36 templates that are not held out, commit 19158b6, and a 20 s timeout. Each row is
**one run** of 60 s after 35 s of warm-up. Cells are p50 / p99 in ms.

| 300 million loans | Scan nodes | Selective | Aggregate | Join | Window | Failed | Cores used |
|---|---|---|---|---|---|---|---|
| `fan_out` | 8 | 70 / 464 | 300 / 1,607 | 2,100 / 12,685 | 1,517 / 11,961 | 0 | 42 |
| `groups` of 4 | 8 | 54 / 330 | 201 / 1,086 | 1,219 / 3,811 | 1,028 / 5,638 | 0 | 38 |
| `groups` of 1 | 8 | 31 / 162 | 153 / 626 | 468 / 6,009 | 319 / 1,655 | 0 | 30 |
| `adaptive` | 8 | 33 / 175 | 110 / 331 | 425 / 5,002 | 313 / 1,281 | 0 | 29 |
| `largest_table`, at 9492e0a with 3.5 GB for queries | 8 | 62 / 413 | 237 / 1,117 | 2,487 / 7,956 | 1,287 / 20,042 | 4 | 45 |
| `adaptive`, likewise, over 40 s | 8 | 35 / 125 | 93 / 363 | 321 / 6,666 | 291 / 7,240 | | |

| 300 million payments | Scan nodes | Selective | Aggregate | Join | Window | Failed | Cores used |
|---|---|---|---|---|---|---|---|
| `fan_out` | **6** | 141 / 603 | 165 / 784 | 5,471 / 20,010 | 6,647 / 20,010 | 100 | 22 |
| `groups` of 4 | 8 | 117 / 522 | 119 / 506 | 2,400 / 20,004 | 2,594 / 12,642 | 9 | 29 |
| `groups` of 1 | 8 | 32 / 346 | 41 / 141 | 345 / 1,561 | 191 / 749 | 0 | 18 |
| `adaptive` | **5** | 66 / 677 | 68 / 287 | 350 / 1,958 | 256 / 1,138 | 0 | 15 |

The two bold rows are a mistake of the measurement: some nodes were started while their killed predecessors still held the
data directory, and this was found only afterwards. They understate both placements. With all eight nodes, a later commit and
the held-out templates, `adaptive` had 142, 162, 1,304 and 734 ms. `largest_table` has no valid run on this ledger.

Whole copies are the large gain. They remove the exchange, and with it over a quarter of the CPU time. Borrowing nodes halves
the aggregates' p99 where one takes over a core-second, and shows no gain where it takes a tenth of that. `adaptive` is the default.

Release 0.1.0, without the held-out templates, had aggregates of 2,916 / 23,126 ms on the payments and failed 250 of 1,494 queries. On the loans
its median aggregate took 27.8 s, and it failed 283 of 1,086.

## What it costs

- **Memory.** Each node needs all scanned columns: 7.6 GB for the payments, 7.9 GB for the loans, and 22 GB once the held-out templates
  read a wide column. With 16 GB, on four nodes, the columns were streamed from disk and 78 of 2,152 queries timed out. See
  [fewer copies](#fewer-copies-when-memory-is-short).
- **Loading.** Eight copies read four times as much from the object store. That exposed a congestion collapse: about 500 downloads
  for each node shared 430 MB/s, each timed out shortly before its end, and all started again. The timeout now applies to a stall, and
  a process has at most 128 MiB of large ranges in flight.
- **Ingest.** Each node applies all WAL: 0.2 cores at 2,000 commits a second.
- **One heavy query is no faster than one node.** The distinct count of a year's payments took 0.86 s alone under `fan_out`, and 1.9 s
  under `adaptive`.
- **Shares of roles hold on each node,** not in total. A query that has a node to itself gets all of it.

## Routing, and slow nodes

A backend picks the node for which the fewest other backends of its server wait. The count is in shared memory, so routing takes no
round trip. Forwarding through a fixed entry node would have added one to every query, and was not built.

That rule alone keeps feeding a slow or paused node, because few wait for it. Three additions deal with that. Only their
[joint effect](component-benchmarks.md#a-failing-scan-node) was measured.

- A node compares the wall time and the CPU time of its slices, and declines queries at twice the ratio of its peers.
- Coordinators tell backends which peers are silent, so no query has to probe a paused node when its penalty expires.
- A restarted node first decodes the columns that its peers have scanned.

A node that declines runs no slices, so its ratio decayed and it took a query again. While it was stopped for 45 of every 50 ms, the p99 of
selective queries and of windows on the loans rose to 2.5 and 2.9 times the usual. Each node now also measures how late its 10 ms sleeps end. In the
next run, those two were 113 and 994 ms instead of 326 and 3,145 ms.

## Fewer copies when memory is short

| Option | Result |
|---|---|
| Change the stored placement | Not built. It needs a node that decides, and moves whole shards for the sake of one column |
| Route by which node has a column in memory | Not built. It needs the state of each column of each shard from every peer, and follows the evictions that it should prevent |
| Keep the followers, and give each *column* a number of resident copies | Chosen. The largest go to two copies and then to one. Queries on the others keep their whole copies |

Nodes compute the numbers from their own sizes, and use the lowest that any peer reports. With 22,000 MiB, one column of the loans lost copies, and most nodes held 12,700 MiB.
With 6,000 MiB, 13 or 14
columns lost copies and no query failed. The latencies were two to four times those with enough memory, like those of `fan_out`.

## More than eight nodes

With `max_copies = 8`, no node of 16 has a whole copy, so every query ran on all of them. They answered 112 and 113 aggregates a second, or 61% of
linear from two nodes. With 16 copies they answered 150 to 157, and that is now the default.

## Wrong guesses

- The pilot and the rest of a stage overwrote each other's entry in the aggregate cache, which then never hit. A cached plan now goes
  to fixed followers.
- One run returned stale answers, which the benchmark's checker reported. Only its scan nodes and reader had been upgraded, across
  an unreleased change of the log filter's encoding that kept the protocol version. It did not recur with one build on all nodes.
- While four window templates still streamed millions of rows to PostgreSQL, every class had a p99 of seconds, with the scan cores
  under half busy. The reader is as much a shared resource as the scan nodes, and has no scheduler.
- The first check against DuckDB on the partitioned ledger reported 22 wrong answers. The check was wrong: it took the size of the
  partitioned table, which is 0, and so copied only the first pages of each partition.

# What a scan node does under overload

Superseded by `query-scheduling.md` and `memory-grants.md`.

## Problem

Memory was limited for each query, but not for the node: 80 open cursors once took 12 GB. Every failure of
a scan node also sent the query to the row path under `auto`, which moves the load to PostgreSQL
just when the cluster is busiest.

## Options

None of the rejected options was measured.

| Question | Options | Choice |
|---|---|---|
| Where to queue | At every node that runs a fragment, or only at the coordinator | The coordinator. Two nodes that hold slots and queue each other's fragments deadlock |
| What to count | Queries, or memory | Both. A count alone lets idle cursors block everyone, so a query that waits for its client keeps only its memory |
| Order | By estimated cost, or by arrival | By arrival, with eight slots for each worker thread. The cost is unknown before pruning, and the engine's scheduler already puts short queries first among the admitted ones |
| On refusal | The row path, or an error | SQLSTATE 53000, which clients can retry |

## Measurements

80 cursors over `SELECT * FROM loans` (25 million rows), each after `FETCH 1`, added 3.4 and 3.8 GiB of
resident memory to the two nodes, 44 to 49 MiB for each cursor and node. An aggregate beside them took 43 ms.

The first guess for a cursor was 16 MiB at its coordinator. That missed the rows that wait in the fragment
on every other node, so the engine now reserves those too.

## The p99 of 300 clients

The first run with 100 million loans on 16 cores used 74% of them and refused nothing, but its p99 was seconds.
Logging the start time and freshness wait of the slowest queries showed that they came in bursts with almost no
wait, so the scan nodes themselves had stalled. Each row is one 60 s run under 20,000 commits a second. The last
three ran on one cluster, from the bottom up, with the same arrivals and parameters.

| p99, ms | Aggregate | Selective | Large join | Slowest query |
|---|---|---|---|---|
| First run: two nodes with 16 threads each on the same cores, new sessions, and 17,718 commits a second | 5,249 | 340 | 5,955 | 9,343 |
| Each node on its own 8 cores, warm sessions, and another host | 1,850 | 58 | 2,621 | 2,635 |
| And a hedge warms missing columns slowly | 925 | 82 | 1,049 | 1,210 |
| And long queries run by deadline | 706 | 69 | 649 | 763 |

- A hedged call on a shard's second follower decoded all of its columns on every core. It now fails if it lacks
  more than 16 MiB, and the columns load with a quarter of one core.
- The scheduler had levels of used time, each four times the last. Such a policy slows the largest jobs by about
  1 / (1 - utilization)^2, and the largest aggregates were among them. A long query now has a deadline: its start,
  plus twice the time for which it has had the whole pool. The factor was not tuned.
- The three changes between the first two rows were not separated.

Single runs of 800 queries give a rough p99, and the selective class did not improve. On 2 cores of a machine at a
load average of 175, alternated runs of the two schedulers without the hedge change gave 3,070 and 1,025 ms for
aggregates with deadlines, and 1,547 and 663 ms with levels. So the gain of deadlines is not established.

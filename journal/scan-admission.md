# What a scan node does under overload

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

With 300 clients on 100 million loans and 16 cores, 74% of the cores were used and nothing was refused, but p99 was
5.2 s for aggregates and 340 ms for selective queries. On 10 million loans and 8 cores, a third of them used, it was
94 and 45 ms. The run was not profiled. Candidates are a stall of the host, since commits also fell 11% short;
hedged calls that make the second follower decode its columns; and the scheduler's preference for short queries,
which delays the largest aggregates at high utilization.

# Query memory: grants, revocation and the allocator

## Problem

Each query counted 16 MiB at admission, and whichever one reached the node's limit failed. A query beyond its own limit
took the row path. Conditions are those of `query-scheduling.md`, with limits of 1 GiB for tables and 2 GiB for queries.
The tables took 0.25 to 0.36 GiB.

| `python -m bench.contention memory cursors` | Failed | Highest resident MiB | After 10 s |
|---|---|---|---|
| 50 groupings by borrower, f88bc2b | 46 | 4,957 | 3,437 |
| With grants, on mimalloc and 8 cores | 0 | 9,579 | 822 |
| Now | 0 | 2,681 | 460 |
| 1,000 idle cursors beside heavy queries, with grants, on mimalloc and 8 cores | 0 | 15,514 | 1,085 |
| On jemalloc | 0 | 3,588 | 465 |
| And result batches of 128 KiB | 0 | 2,692 | 459 |

The last figure is 88% of both limits together, but exceeds the query limit plus the tables: a cursor's connection and
current batch were not accounted. They measure 995 KiB, and still 862 KiB without thread caches and huge pages, so each cursor now counts 1 MiB.
Counting that as retained memory was rejected, because every other query would then spill all of its rows.

## Grants

The engine has no size estimates, and learns each stage's size by running it. The rejected options were not built.

| Option | Assessment |
|---|---|
| Reserve the query's limit on every node, in node order | Two or three queries at once, round trips before each, and a runaway join that needs 50 MiB holds 4 GiB |
| Grow under the banker's rule | One query's limit always stays free, and a runaway query can be the one that it is kept for |
| Grow, and revoke lower grants (wound-wait), for each fragment | Chosen. Fragments already could be repeated for failover, and between fragments a query holds only rows that can spill |

The first version admitted any grant that fitted. The 50 groupings then restarted 5,360 fragments. With a margin for the
growth of older grants, and the expected costs that keep new queries off the cores, they restarted 75.

Spilling the whole result of every idle cursor would write the table a thousand times. A plain scan instead stops after
its current round, whose rows can spill. Only a cursor with join tables or fetched rows runs to its end, and only when
another query needs that memory. If its result exceeds the spill space it then fails, which is the one way left in which
a query can make another fail, apart from many together filling the spill space.

## Allocator

mimalloc 3 keeps pages of up to 4 MiB for each thread and size class. The variants were preloaded into one build.

| Allocator | CPU ms of a self-join | Of the grouping | Resident MiB when idle | With 100 idle cursors |
|---|---|---|---|---|
| mimalloc | 152 | 3,465 | 940 | 2,168 |
| mimalloc without large pages | 184 | 3,375 | 494 | 1,104 |
| jemalloc | 376 | 5,600 | 353 | 649 |
| jemalloc with `thp:always`, chosen | 150 | 3,665 | 393 | 719 |

The change applies to every role. Its effect on log and storage nodes was not measured.

## Free pages

On an idle machine with 8 cores, the 50 groupings reached 127% of the limits. They free about a GiB a second, which the allocator
keeps for two. A thread now purges one arena after another while the resident memory exceeds the limits. A shorter decay for all
would add page faults also where memory is ample. With 20 groupings on a busy machine, the peak fell from 111% to 101%, in 19.7 and 18.8 s.
The second run also had 200 MiB less of tables.

## Work in progress under overload

Once spilling was cheaper, heavy queries peaked at 1.07 a second, but only 0.73 finished under overload. The log of each query's CPU time
showed why. Each arrival used 250 ms to fill its part of the reserve and was then revoked, and about six queries had spilled a whole first
stage, with memory that they took between the fragments of older ones.

| Rule | Effect, in single runs on a busy machine |
|---|---|
| At most three predecessors at the entry to the general pool | None: 72% of the peak |
| The same already at a 64th of the reserve, and only on saturated cores | A waiting query has used about 40 ms |
| Grants rank by the writer's share too | The writer's part of the CPU time from 42% to 45%, where 50% is its share |

In the next run on a dedicated machine, again 0.73 finished a second, of a peak of 1.20. Its host withheld CPU time, and 15 s is short beside
latencies of 12 s. So the limit is shown to save the waiting queries' CPU time, but not to raise the throughput.

## The slow windows of the analyst mix

With 3.5 GB of query memory, windows on 300 million loans had a p99 of 5 to 10 s. The guess was that they waited for grants. At a twentieth
of the rows and memory, the slow queries had no wait and no revocation. They were all `running_collections` over twelve months, whose build
side was estimated just above half of the limit. The join then spilled all loans, took 650 instead of 50 ms of CPU, and so ranked behind
every other query for up to 10 s. With smaller join tables and passes over key ranges, its maximum was 0.2 s, on a less busy machine.

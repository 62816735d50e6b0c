# Joins that exceed the memory, and range joins

Figures are CPU milliseconds of two scan nodes and the backend, on 10 million loans and 1.67 million payments. The machine had 32
vCPUs and a load average of about 90, so differences below 50% mean little.

## Problem

On 300 million loans the joins of the analyst mix had a p99 of 5 s, although a thirtieth of the size predicted 1.5 core-seconds. A year
of payments is 17 million build rows. At 48 bytes a row plus two copies of three columns, that was just over half of the query's 2,500 MiB.
So the coordinator partitioned both inputs by hash, and all loans spilled.

## Options

| Option | Result |
|---|---|
| A smaller build: decode each chunk's keys just before partitioning them, pack offset and row into one word, and write the blocks in place | Kept: 18 bytes a row |
| One pass for each range of the build keys, with that range as a filter on the probe scan | Kept. Zone maps skip the other ranges of a primary key |
| One pass for each hash partition | Not built. Every pass would hash every probe row, and the keys would become too sparse for ranks |
| Hash partitions of both inputs | Still used for computed, text and skewed keys, and beyond 16 passes |

`running_collections` over twelve months, in three alternating rounds:

| `scan_memory_limit` | Before | After | What gains |
|---|---|---|---|
| 80 MiB, a thirtieth of the cluster's | 407, 404, 334 | 60, 55, 67 | The smaller build fits |
| 30 MiB | 717, 623, 615 | 186, 134, 154 | Passes |

## What failed

- Each pass could send a sixteenth of the query's memory to the coordinator as inline partial results, which cannot spill. A test with
  4 MiB failed once, and a trace showed its usual peak at 99% of the limit. The branches of a stage now share that allowance.
- A new random plan showed an older fault. A join that streams to the client fetched its build side from other nodes. If one failed after
  the first row, no follower could repeat the stream. The coordinator now copies those rows first. That transfer was not timed.

## Range joins

Only a join without an equality and with under 16,384 build rows had an index. It repeats each row for each segment that it covers, which is
quadratic for overlapping intervals.

The new index reuses the join table, whose probe already enumerates ranges of build rows. With one sorted list, a single open-ended interval would raise
the running maximum for all later rows, so lengths are classed by powers of 8. The keys are only monotonic approximations, and every
condition is still tested. An interval tree and IEJoin were not built: each needs a probe of its own, with all kinds of outer join.

| Join | Before, one run | After, two runs |
|---|---|---|
| 50,000 payments with those of the next minute | 6,020 | 12, 17 |
| 200,000 loans with those of the same state and a balance up to 1 higher | 10,395 | 371, 140 |

The first split of the sort and the running maximum use one thread.

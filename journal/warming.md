# Warming a scan node

## Problem

With 300 million payments, the first 30 s after a restart had a scan p99 of 3 to 4 s, and selective queries had outliers of 100 to 270 ms long
afterwards. A node with an empty disk needed 13 s, for a limit of 5 s.

`EXPLAIN ANALYZE` of `large_payments` showed the outliers' cause: 74 ms, of which the engine took 9, and 108 KB from the object store. Each new day
is a new stripe, in which other queries had never read `payment_id` or the tuple addresses. Warming copied only what a peer had scanned *in the same stripe*.
It also never copied addresses, because it listed the columns of the plan before the tie-breaker was added.

## Measurements

8 million loans and 32 million payments in 37 partitions, two scan nodes, and 30 to 100 ms of store latency. Each template ran twice first. Each row is one run,
**at a load average of 80 to 110 on 32 cores**, so the counts are more reliable than the times.

| Build | `large_payments` with a download, of 60 | An empty node is warm after | Memory before the first query, after a restart of all nodes |
|---|---|---|---|
| Before | 45 | 11.6 s | 0 |
| 16 concurrent batches; addresses; a table's scanned columns in all of its scanned stripes; each node saves its own list | 26 | 2.7 s | 0 |
| Tables with equal column names count as one; each node saves the list of all nodes | 0 | 4.3 s | 957 MiB, after 3.6 s |

The 26 were the first query of each partition. A node's own list was empty because it had itself only been warmed.

The slowest selective query right after the restart still took 1.2 s, against 2.4 s. Its cause was not examined.

## Options

| Option | Outcome |
|---|---|
| Load whole tables after their first scan | Not built. A query for one day would then cost bytes and memory in proportion to the table |
| Fetch the addresses with every column | Not built. It misses other columns, and a cold scan would exceed 1.2 times its bytes |
| Send a partition's parent with each scan | Not built. It changes the protocol, and a wrong guess by names costs only free memory |
| Speculate until the memory is full | Not built. Value indexes need free memory. The limit is half, as for rebases, so a node above that keeps the outliers |

## The image cache kept replaced images

Only a full cache evicted anything, so the disk use of a hot table grew with each image. A part's key now starts with a hash of its image's name, which
lets a node compare the files of an earlier process with its manifests. Files with the earlier keys are deleted at the first pass.

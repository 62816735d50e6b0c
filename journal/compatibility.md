# Compatibility with PostgreSQL's clients and extensions

## A subscription applied transactions twice

**Problem.** The writer rebuilds its data directory at each start, and the progress of replication
origins lived only there. The subscription itself is in the catalogs, so it resumed without an error,
from the position that the publisher had last been told. Everything applied after that position was
applied again. With a key the subscription stops on a conflict. Without one the rows are silently
duplicated: 2,000 of them in `test_subscription_applies_each_transaction_once`.

contrib's `replorigin` test passed throughout, because it never restarts. The loss was even listed
as a limit, beside statistics and slots, as though it cost only convenience. The real window is one
status message wide, so the test widens it by resuming from an earlier copy of the publisher's slot.

| Option | Result |
|---|---|
| Refuse `CREATE SUBSCRIPTION` | Not built. It would remove the usual way to migrate without downtime |
| Progress in the `header` chunk | Not built. Existing manifests would no longer decode |
| Progress in its own chunk, absent until first used (chosen) | Commit, abort and prepare records already carry the origin's LSN. An ordinary commit pays one comparison (unmeasured) |

Slots are different. PostgreSQL does not log them, and decoding needs WAL and catalog snapshots from
before the restart, which the new data directory lacks. A lost slot fails loudly, so it stays a limit.

## What did not fail

The drivers, `pg_dump -j` with scans at an imported snapshot, and pgvector passed on their first run.
Of contrib's suites two differed. `test_decoding` needed the test's own `max_replication_slots = 4`,
and `pg_walinspect` expects `full_page_writes`. A dump from a reader had a sequence at 20,031 where the
writer had 20,000, which is the value logged in advance, as on any standby.

A suspended cursor was expected to hold scan threads or to time out. With 80 of them open over 6
million rows, a count took 23 ms, and one resumed after 75 s. They do hold memory: each of two scan
nodes with 32 threads reached 12 to 13 GB of resident memory. The buffers are bounded for each worker
thread and query, but not for the node.

## Sources of test software

| Need | Tried | Chosen |
|---|---|---|
| pgvector | Debian 13's binary needs glibc 2.38, which Debian 12 lacks. conda-forge's passes, but needs another package manager and has no test suite | Debian's source, compiled against the unpatched headers |
| node-postgres | Debian's package cannot be installed beside Node.js from NodeSource | npm, with a lock file |
| Stock PostgreSQL | A second build doubles the build time | The release tree without the library. The TPC-H and dump tests were also run once against an unpatched 17.12 |
| TPC-H | DuckDB's extension needs a download | `tpchgen-cli` for data, and queries written from the specification |

## TPC-H at scale factor 1

Milliseconds, median of 3 alternated runs (7 for queries 2, 4, 16, 20 and 22), with 1 GB of shared
buffers for 1.6 GB of tables and indexes, so `off` read some pages from storage nodes. The 32 cores
had a load average of 70 to 90 from other programs, so only large differences mean anything. Both
modes returned equal rows.

| Query | `off` | `auto` | Query | `off` | `auto` |
|---|---|---|---|---|---|
| 1 | 3,988 | 41 | 12 | 2,322 | 43 |
| 2 | 490 | 293 | 13 | 1,584 | 472 |
| 3 | 2,445 | 85 | 14 | 1,844 | 77 |
| 4 | 394 | 118 | 15 | 1,664 | 70 |
| 5 | 504 | 77 | 16 | 399 | **730** |
| 6 | 1,451 | 60 | 17 | 3,456 | 2,306 |
| 7 | 1,813 | 72 | 18 | 9,822 | 1,360 |
| 8 | 457 | 73 | 19 | 98 | 25 |
| 9 | 6,640 | 4,562 | 20 | 215 | 180 |
| 10 | 2,281 | 454 | 21 | 2,021 | 633 |
| 11 | 274 | 53 | 22 | 357 | **585** |

In queries 16 and 22, one filter that stays in PostgreSQL keeps the join there too. A ColumnarScan
then returns up to 1.5 million rows to one backend, and the plan cannot use parallel workers. Query 17
returns all of `lineitem` because its join has a subquery among its conditions. In query 9 PostgreSQL
estimates 96 rows for the pushed join, and so looks up `orders` by index for each actual row.

The small cache flattered `auto`. This run came after `substring` was pushed down, with 3 GB of
prewarmed shared buffers and a load average near 190 (medians of 3):

| Query | `off` | `auto` |
|---|---|---|
| 9 | 3,513 | **6,959** |
| 16 | 567 | **1,007** |
| 17 | 2,784 | **3,167** |
| 22 | 780 | 531 |

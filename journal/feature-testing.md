# Testing PostgreSQL's features on both scan paths

## Problem

The two paths share only the WAL, so each feature that writes unusual records can make them differ.
Comparing them with each other misses a row that both have lost, and an invariant such as a sum
misses wrong values in other columns.

## Options

1. **Replay the statements on stock PostgreSQL.** Concurrent sessions interleave differently there,
   so only final states of a serial run are comparable. Not built.
2. **Invariants alone.** Kept for the tables that several sessions write at once.
3. **An exact model, with one writer for each table.** Each transaction writes a version number, and
   the model keeps the rows of every version. Chosen: it needs no commit order, and a commit with an
   unknown outcome is resolved by reading the number.

For wraparound, consuming 2^31 XIDs would write 512 MB of CLOG and still leave the multixact counters
low. `pg_resetwal` sets all three in seconds, so `local up --import` was built, which users need too.
A counter moves in four steps with `VACUUM FREEZE` after each, to stay below the wraparound limit.

One run of the concurrent test on a loaded 32-vCPU machine made 1,698 model transactions, 3,156
postings and 883 columnar comparisons through six restarts. Scan nodes refused 45 more, all of the
table that is rewritten every few seconds.

## Bugs

The random workload found none of these. They came from reading the code for its assumptions and then
writing the smallest test against each, or from the tests at PostgreSQL's limits.

| Symptom | Cause | Fix |
|---|---|---|
| A columnar scan missed committed rows after a scan node restart | A shard logs a transaction's outcome only if one of its records there had the transaction's XID. `SET TABLESPACE` in a new subtransaction, with the lock already held, copied uncommitted rows in records without an XID | The subtransaction gets an XID before the copy |
| Imaging failed forever, so log files were never released and `flush --image` hung | Vacuum never freezes the table of a crashed transaction, and CLOG truncation removed the status of its rows | Such rows count as aborted, with a warning that the tests treat as a failure elsewhere |
| Every columnar scan of a table with a non-ASCII name failed in `LATIN1` and `EUC_JP` | pgrx's `PgRelation::name` unwraps a UTF-8 conversion | The name is read only for a message, and escaped |
| With a 500 MB WAL record, log nodes were killed for lack of memory, one at over 100 GB | Copying the record took longer than a subscriber waits. Each retry started another thread with its own copies | Batches travel in 2 MiB fragments, and file reads send keepalives. The largest sampled sizes are now 1.6 GB for a log node, 3.5 GB for a scan node and 5.7 GB for a storage node |
| The writer needed 22 s to recover from a 500 MB WAL record | It replaces a connection after 2 s of silence and sends the record again, even if the log node is still writing it. This comes from reading the code | The timeout grows with the request. Recovery then took 10 s, but each figure is one run at a load average above 300, and another run before the change took 8 s |

## Not fixed

- **A very large record lets the lease expire.** An entry is never split, and heartbeats queue behind
  it. At a load average of 130, a 100 MB record committed in 2.3 s, and records of 250 and 500 MB
  outlasted the lease and `writer.majority_timeout`. Nothing is lost. Splitting a record would let a
  log end inside one, which elections and the writer's start assume never happens.
  [Separate renewals](bug-large-record-lease.md) fixed it later.
- **Statistics do not survive a restart,** as after a crash of stock PostgreSQL. Autovacuum misses at
  most one threshold's worth of dead rows for each restart, until the table's next vacuum. `ANALYZE`
  restores the count. Running it at each start would read every stripe while the caches are cold.
- **A cold read of many small tables is serial.** After `flush --image` and a restart from empty disks,
  reading 1,000 one-page tables took 70 s from pages, one download each, and 2.7 s from columns.

## Wrong guesses

Two failures of the workload were PostgreSQL's own, and it now avoids them:

- `tuple concurrently updated` in `TRUNCATE`. In the source, `CREATE INDEX CONCURRENTLY` unlocks the
  table before its last commit. A commit that waits for the log makes that interval longer.
- A false unique violation after an aborted `SET TABLESPACE`. The index keeps its entries for rows in
  the discarded file. Stock 17.12 shows it in five statements.

The first import test passed without a columnar scan: single-user mode had given its tables OIDs below
16384, so they counted as catalogs.

## A warning that was not an error

The wraparound test failed once on storage's warning about truncated transaction status, for one relation
of the table that the workload rewrites. The test kills the writer during such rewrites, and the warning is
the intended result for a relation that a crash leaves behind. That this relation was one is likely, but the
cluster was gone before it could be checked.

Imaging everything before the truncation would avoid the warning, but live tables would then no longer carry
old log records across it. Instead the test exempts relations that were created before, and are in no catalog
at, the last quiet point before the truncation. A drop that storage missed would be exempt too.

# Keeping local state across a clean stop

## Problem

Every stop was an immediate shutdown, and every start built a new data directory. So a switchover or
`local down` emptied unlogged tables, forgot `ALTER SYSTEM`, skipped up to 32 values of each sequence and
zeroed the statistics. A table with 200,000 dead rows then stayed unvacuumed. Stock PostgreSQL keeps all of these.

## Unlogged relations and statistics

| Option | Verdict |
|---|---|
| Keep the files on the writer's disk | Fails at a switchover, and a disk that is rolled back would bring old rows back. Not built |
| Log the pages at shutdown, and let storage nodes keep them | Sends all unlogged data through three log nodes and every subscriber, and needs a record that drops the pages again, and a second path for import. `pg_stat_statements` writes its file when the postmaster exits, after the last WAL. Not built |
| The launcher uploads the files, named by the end of the log | Chosen. Import calls the same function |

The name is the whole validity rule. Each term starts with a record, so the files are valid exactly until a
writer can have changed them. No flag has to be cleared before the first write, and a late PUT or a failed deletion is harmless.

Details that mattered:

- **The streamer must outlive the checkpointer,** but the postmaster stops background workers first. WAL senders already
  have the required position in the shutdown order, so the patch gives the streamer theirs. Real WAL senders stop with the
  other sessions: they can run SQL, and a subscriber that does not answer must not delay a switchover.
- **The last checkpoint is an online one.** A shutdown checkpoint panics if WAL advances meanwhile, and writing out a map or a
  sequence page inserts WAL. Those records are also what keeps sequences from skipping values.
- **An upload can outlast the lease,** after which a standby would find no files and start empty. The launcher now sends `Hold`,
  which extends the lease at the log nodes. It only delays elections, so it cannot affect safety.
- **Unlogged GiST indexes** take page LSNs from a counter in the control file, which must travel with them.

## Autovacuum after a crash

Stock PostgreSQL loses the counters too, but a failover is routine here.

| Option | Verdict |
|---|---|
| Store the statistics periodically | Misses a `DELETE` just before the crash. Not built |
| Count changes on storage nodes | Modifies a state chunk at every heap record. Not built |
| Analyze every table | 30,000 random page reads for each cold partition, while the new writer warms up. Not built |
| Count the rows of pages that are not all-visible as modified | Chosen. It is an upper bound, reads one map page for 256 MB of heap, and leaves the decision to the usual thresholds |

The count of rows inserted since the last vacuum is not rebuilt. It restarts from zero, as in stock PostgreSQL.

## A signal to all nodes at once

Log nodes had no signal handler, so `systemctl stop` or a host's shutdown removed the majority before the last checkpoint, and the
stop counted as a crash.

| Option | Verdict |
|---|---|
| A stop order in the systemd units | Added, but it covers one host and one supervisor |
| Save the files without the log, valid for the whole term | A backend cannot end while its commit is undecided, and an unlogged page can name a multixact that the log lacks. Not built |
| Every log node waits some seconds for the writer | Slows each step of a rolling restart |
| A log node waits only if no majority without a signal remains, and then for as long as the writer reports that it is stopping | Chosen. Each node records its signal before it asks the others, so two cannot count on each other |

A local cluster's store asks the log nodes in the same way. Storage nodes exit at once, because a clean stop reads no page.

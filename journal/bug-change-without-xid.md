# Reads missed an acknowledged `pg_surgery` change

**Found by.** An independent tester (a model) of the clients.

**Symptom.** Right after `heap_force_kill`, a reader returned the old row count in 34 and 25 of 40 reads, and a columnar scan
on the writer in 1 of 80.

**Cause.** The function logs a page without an XID. So no commit record followed, and nothing waited for the visible LSN.

**Fix.** Patch 0116 flushes the WAL at the end of the function, because a rollback does not undo its change. A search of
PostgreSQL's commands and `contrib` for records without an XID found two more with visible effects. `pg_replication_origin_advance()` now flushes
too, and so does a transaction that changed a catalog row in place, as `VACUUM` does with `reltuples`.

**Rejected.** Waiting whenever a transaction wrote WAL. Queries prune pages, so reads would wait for the log.

**Follow-up.** The change ignores snapshots, so the writer [refuses older ones](bug-surgery-older-snapshot.md).

**Cost.** One log round trip for each such call, and for each vacuumed table whose statistics changed; not measured.

**Test.** `test_visible_change_without_an_xid_waits_for_the_log` in `tests/test_commit_outcome.py`.

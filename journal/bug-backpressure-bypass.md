# Any role could fill the log disks

**Found by.** An independent tester (a model) of resource limits.

**Symptom.** Repeated nontransactional logical messages filled the log disks, which stopped all reads and writes.
A tester of the history later filled them with retried `INSERT`s, after which the slot that retained the WAL could not be dropped.

**Cause.** Only transactions with an XID or 1 MiB of WAL were delayed. All were delayed only after a record, so
statements with a short timeout could also write without limit.

**Fix.** The hook `check_write` waits before an XID is assigned and before a message is logged, and counts the message's
size.

**Cost.** At the limit, writes to temporary tables and `pg_current_xact_id()` wait too.

**Test.** `test_statements_write_nothing_beyond_the_limit` in `tests/test_backpressure.py`.

**Follow-up.** An independent tester (a model) of this fix found that retries through a savepoint still wrote without limit.
Subtransactions and `setval` now call the hook too: `test_subtransactions_write_nothing_beyond_the_limit`.

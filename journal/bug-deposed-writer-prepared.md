# A deposed writer denied a prepared transaction

**Found by.** An independent tester (a model) of the log.

**Symptom.** `COMMIT PREPARED` on an old connection gave 42704, which a coordinator takes for a finished transaction.

**Cause.** The command has neither a snapshot nor an XID, so it passed no lease check.

**Fix.** `COMMIT PREPARED` and `ROLLBACK PREPARED` check the lease before the lookup. So do `LOCK` and `NOTIFY`, which
had the same gap.

**Cost.** One clock read.

**Test.** `test_writer_without_a_lease_does_not_deny_a_prepared_transaction` in `tests/test_commit_outcome.py`.

# A cancelled `COMMIT` failed although it committed

**Found by.** Independent testers (models) of the log and the history.

**Symptom.** With `log_min_duration_statement`, a `COMMIT` that was cancelled while it waited for the log returned
57014, so a retry paid twice.

**Cause.** The wait left the cancellation pending, and the log message processed it. Termination gave 57P01 in the same
way.

**Fix.** A commit consumes a pending cancellation. From the commit until ReadyForQuery or the next statement,
`ProcessInterrupts` ignores cancellation and reports termination as 08007. If the same statement reaches another commit,
the consumed cancellation aborts that transaction.

**Rejected.** Only clearing the flag, as `SyncRepWaitForLSN` does: a procedure that commits in a loop would lose most
cancellations and its statement timeout.

**Cost.** A cancellation that arrives during a commit does not stop later read-only work of the same request, as with
synchronous replication.

**Test.** The first three tests of `tests/test_commit_outcome.py`.

**Follow-up.** An independent tester (a model) of this fix found that a consumed timeout left later lock waits unbounded,
and that `ALTER SYSTEM` had the original bug. Only procedures now defer a cancellation, until their next write or lock wait.
Tests: `test_late_cancellation_ends_a_later_lock_wait` and `test_alter_system_that_is_canceled_too_late_succeeds`.

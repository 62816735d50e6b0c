# A cancellation during a procedure's COMMIT was lost

**Found by.** An independent tester (a model) of the fix for [cancelled commits](bug-cancelled-commit.md).

**Symptom.** A cancellation or `statement_timeout` that arrived while a procedure's `COMMIT` waited for the log had no
effect if only sleeps, reads or rollbacks followed. The same held for later statements of one query string.

**Cause.** The commit deferred the request, and only a write, a lock wait or another commit restored it.

**Fix.** A timer also restores it after 1 s. The timer runs as four consecutive intervals, so that one stall of the
process cannot fail a procedure whose last step was the commit.

**Rejected.** Restoring it at the next PL/pgSQL statement. `COMMIT; status := 'paid'` would then fail although all of the
procedure's writes had committed, and other languages would need hooks of their own.

**Cost.** Such a cancellation takes effect up to 1 s after the commit.

**Test.** `test_late_cancellation_ends_a_procedure_that_writes_no_more` and
`test_late_cancellation_applies_only_to_its_request` in `tests/test_commit_outcome.py`.

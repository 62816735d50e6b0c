# A notification failed a saved `COMMIT`

**Found by.** An independent tester (a model) of the writer's fixes.

**Symptom.** A listener whose encoding lacks a character of a payload got 22P05 for a `COMMIT` that had succeeded.

**Cause.** PostgreSQL delivers notifications between the commit and ReadyForQuery. [An earlier fix](bug-cancelled-commit.md)
covered only interrupts in that interval.

**Fix.** `EmitErrorReport` sends every error in that interval as 08007, with its message unchanged. The server's log keeps
the original code. From reading the code, that also covers:

- the cleanup after the commit record, and the start of the next transaction in `COMMIT AND CHAIN`;
- `COMMIT PREPARED`, whose interval now starts before its record;
- the postmaster's death before the reply is sent;
- a PANIC, which is always 08007, because the streamer can already have sent the commit record.

In a pipeline, the interval ends at the next statement's first message, so that statement keeps its own errors.

**Rejected.** Converting only in the notification code, which would have left the other sources.

**Not covered.** A procedure that fails after one of its commits keeps its error. So does a transaction that wrote only to
foreign tables.

**Cost.** A PANIC outside a commit also reports an unknown outcome.

**Test.** `test_notification_that_cannot_be_converted_reports_no_rollback` and
`test_pipelined_statement_after_a_commit_keeps_its_sqlstate` in `tests/test_commit_outcome.py`.

**Follow-up.** An independent tester (a model) of this fix still got 22P05 from a `DO` block that ends with `COMMIT`, whose
last transaction is empty. The interval now starts if any transaction of the statement has committed a write:
`test_error_after_a_procedure_that_ends_with_a_commit_reports_no_rollback`.

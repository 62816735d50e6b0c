# A notification can fail a saved `COMMIT` (open)

**Found by.** An independent tester (a model) of the writer's fixes.

**Symptom.** A listener whose encoding lacks a character of a payload gets 22P05 for its `COMMIT`, and loses its
connection.

**Suspected cause.** PostgreSQL delivers notifications between the commit and ReadyForQuery.

**Fix.** None was attempted. Any error could become 08007 while `CommitReportPending` is set.

**Test.** `test_notification_that_cannot_be_converted_does_not_fail_a_commit` in `tests/test_commit_outcome.py`, an
expected failure.

# A cursor read current rows with the privileges of an earlier LSN

**Found by** an independent tester (a model) of limits and security.

**Symptom.** A role opened a cursor, set `as_of` to before its `REVOKE`, let a timeout interrupt the access check, and fetched a row that
was inserted after the `REVOKE`.

**Cause.** `FETCH` kept the view of the previous statement, even if that was older than the cursor's snapshot. The interrupted check was
already gone, because the grant on `as_of` is checked before the view moves. But a role with that grant still read current rows in this
way. A sibling: a snapshot that a `DO` block imported was used without the check for revocations, which ran only at a top-level statement.

**Fix.** No query runs with a snapshot that is newer than the view. `FETCH` and Execute first move the view up to the cursor's LSN. Inside
a statement the view cannot move, so the query fails with `25001`. An import checks revocations at once.

**Cost.** Under `as_of`, a function cannot fetch from a newer cursor, and `COMMIT` cannot store one that is `WITH HOLD` before a `RESET`.
An import waits for freshness once more.

**Tests.** `test_cursor_does_not_read_new_rows_with_earlier_privileges`, `test_snapshot_imported_in_a_procedure_restores_no_access`.

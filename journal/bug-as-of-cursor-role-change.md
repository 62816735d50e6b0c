# Open: a role change fails an as_of cursor on a truncated table

**Found by** an independent tester (a model) of readers.

**Symptom.** Under `as_of`, a cursor reads a table that was truncated, dropped or rewritten since. After an unrelated `CREATE ROLE` or `ALTER ROLE`,
`FETCH` and other queries fail with `40001`, also in `REPEATABLE READ`. No row is wrong.

**Cause.** After a role change, `move_to_earlier_view` checks the grant on `lakeshared.as_of` by moving the view to the newest LSN,
where the cursor's file does not exist.

**Partial fix.** A successful check remembers the cache keys of the user's own row, and of its direct and indirect memberships. It is repeated only after an invalidation of one of them,
or of a parameter's privileges. No other change can revoke the grant, and the comparison reads no page.

**Why the rest is open.** The move rebuilds the cursor's cache entry, so its conflict check cannot be skipped. Without the check of the grant, a revocation would not apply.
A fix must evaluate superuser status, memberships and the parameter's ACL at another LSN than the view's, without the catalog caches.

**A reverted fix.** dafb1d5 read the role's rows at the newest LSN, and skipped the move if the grant still held. That passed this bug's test, but the read waits
without a limit while storage nodes lack that LSN, which failed `test_as_of_cursor_survives_a_log_outage_with_a_role_that_storage_lacks`. The read needs the time limit that the move has.

**Tests.** `test_only_a_change_of_its_memberships_interrupts_an_as_of_cursor`, and `test_cursor_on_a_truncated_table_survives_an_unrelated_role_change`, whose change of the session's own
role is an expected failure. Two tests of log outages now also grant a parameter, so that they still reach the check.

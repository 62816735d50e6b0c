# A role change failed an as_of cursor on a truncated table

**Found by** an independent tester (a model) of readers.

**Symptom.** Under `as_of`, a cursor reads a table that was truncated, dropped or rewritten since. After an unrelated `CREATE ROLE` or `ALTER ROLE`,
`FETCH` and other queries fail with `40001`, also in `REPEATABLE READ`. No row is wrong.

**Cause.** After a role change, `move_to_earlier_view` checks the grant on `lakeshared.as_of` by moving the view to the newest LSN,
where the cursor's file does not exist.

**First fix.** A successful check remembers the cache keys of the user's own row, and of its direct and indirect memberships. It is repeated only after an invalidation of one of them,
or of a parameter's privileges. No other change can revoke the grant, and the comparison reads no page.

**Second fix.** If an open cursor prevents the move, the check reads the rows of the role, its memberships, the database's owner and the parameter at the newest LSN, without the catalog caches.
It first waits for storage, for at most `lakeshared.freshness_timeout`. If it does not find the grant, the move fails as before.

**A reverted fix.** dafb1d5 read those rows also where the move was possible. The read waited without a limit while storage nodes lacked that LSN, which failed
`test_as_of_cursor_survives_a_log_outage_with_a_role_that_storage_lacks`.

**Limit.** The error remains after a rewrite of one of those catalogs, and with `lakeshared.current_privileges` or a role that is newer than the LSN, whose privileges are read through the caches.

**Cost.** A scan of four shared catalogs, where the statement used to fail.

**Tests.** `test_only_a_change_of_its_memberships_interrupts_an_as_of_cursor`, `test_cursor_on_a_truncated_table_survives_an_unrelated_role_change` and
`test_only_a_revocation_stops_a_cursor_on_a_truncated_table`. `test_current_privileges_keep_a_cursor_on_a_truncated_table` and
`test_role_that_is_newer_than_the_lsn_keeps_a_cursor_on_a_truncated_table` are expected failures. Two tests of log outages also grant a parameter, so that they still reach the check.

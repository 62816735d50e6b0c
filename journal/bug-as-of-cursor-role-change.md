# Partly open: a role change fails an as_of cursor on a truncated table

**Found by** an independent tester (a model) of readers.

**Symptom.** Under `as_of`, a cursor reads a table that was truncated, dropped or rewritten since. After an unrelated `CREATE ROLE` or `ALTER ROLE`,
`FETCH` and other queries failed with `40001`, also in `REPEATABLE READ`. No row was wrong.

**Cause.** After a role change, `move_to_earlier_view` checked the grant on `lakeshared.as_of` by moving the view to the newest LSN,
where the cursor's file does not exist. The move rebuilds the cursor's cache entry, so its conflict check cannot be skipped.

**Fix.** A session with a snapshot first reads its role's rows at the LSN of its last check and at the newest one, without the catalog caches. The grant still holds if the role is a superuser,
or if it inherits from all the roles that it did, and no parameter's ACL and no database has changed. Otherwise the view moves as before, so the comparison never refuses by itself.

**Still open.** A lost membership, a change of any parameter's ACL or of a database together with a role change, or a rewrite of the role catalogs fails the cursor although the grant remains.
So does any change of the catalogs under `lakeshared.current_privileges`.

**Tests.** `test_cursor_on_a_truncated_table_follows_the_grant` in `tests/test_readers_as_of.py` has the remaining case as an expected failure.

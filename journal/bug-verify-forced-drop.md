# `verify` reported a database that was dropped by force

**Found by.** An independent tester (a model) of the fix for databases that are dropped during `verify`.

**Symptom.** Without a reader, `verify` reported 60 problems on an intact cluster. A table that was dropped or renamed while
`verify` waited for its lock was a problem too.

**Cause.** It listed the databases again as soon as its session was terminated, which is before the `DROP` commits. A table's name
was resolved after the snapshot.

**Fix.** It first connects to the database again, which waits for the lock of the `DROP`. It repeats a comparison whose table name
is no longer valid.

**Cost.** None.

**Test.** `test_verify_skips_a_database_that_is_dropped_by_force` and `test_verify_follows_a_table_that_changes_while_it_waits` in
`tests/test_tool_sessions.py`.

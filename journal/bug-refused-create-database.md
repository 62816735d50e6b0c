# A refused `CREATE DATABASE` left its copy in storage

**Found by.** A model's search for siblings of [the refused `DROP TABLESPACE`](bug-refused-drop-tablespace.md).

**Symptom.** The lease expired near the end of the copy, and the command failed with 57P03. The copy stayed in storage, so
its tablespace could not be dropped.

**Cause.** PostgreSQL removes the copy after an error in the command, but not after one in its commit.

**Fix.** The command calls `check_commit` while its cleanup callback is still registered.

A tester's sibling: in an outage of all storage nodes, that callback itself failed, because it read `pg_tablespace`. Patch 0223 lists the directory `pg_tblspc` instead.

**Cost.** None.

**Test.** `test_database_whose_commit_is_refused_is_dropped` in `tests/test_crashed_transactions.py`, and
`test_database_copy_that_fails_in_a_storage_outage_is_removed` in `tests/test_resource_limits.py`.

# An invalid index of an unlogged table has no file after a restart (open)

**Found by** an independent tester (a model) of storage.

**How it showed.** After a failed `CREATE INDEX CONCURRENTLY` on an unlogged table and a restart of the writer, a copy of the database and
`SET TABLESPACE` fail with `58P01`. No data is lost, and `DROP INDEX` ends it.

**Cause.** PostgreSQL creates an index's init fork at the end of its build. A new writer has files only for unlogged relations with an init fork.

**Fix.** Not attempted. It needs a patch that creates the init fork before the build.

**Cost.** None.

**Test.** `test_database_with_an_invalid_unlogged_index_is_copied_after_a_restart` in `tests/test_clean_stop.py`, an expected failure.

# An invalid index of an unlogged table had no file after a restart

**Found by** an independent tester (a model) of storage.

**How it showed.** After a failed `CREATE INDEX CONCURRENTLY` on an unlogged table and a restart of the writer, a copy of the database and
`SET TABLESPACE` failed with `58P01`. No data was lost.

**Cause.** PostgreSQL creates an index's init fork at the end of its build. A new writer has files only for unlogged relations with an init fork.

**Fix.** Patch `0222` creates the init fork before a concurrent build. An index that 0.1.0 left must be dropped.

**Cost.** None.

**Test.** `test_database_with_an_invalid_unlogged_index_is_copied_after_a_restart` in `tests/test_clean_stop.py`.

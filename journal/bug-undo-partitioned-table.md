# The recipe for `DROP TABLE` restored a partitioned table empty

**Found by.** An independent tester (a model) who followed the manual.

**Symptom.** Both commands exited with 0, and the table had no partitions and no rows. The recipe for `UPDATE` refused such a table.

**Cause.** `pg_dump --table` selects only the parent, and `COPY table TO` does not read partitions. The test had its own copy of the commands, and a plain table.

**Fix.** The recipes use `--table-and-children` and `COPY (SELECT ...)`.

**Cost.** None.

**Test.** `test_recipes_undo_an_update_and_a_drop` in `tests/test_archives.py` runs the manual's text, on both kinds of table.

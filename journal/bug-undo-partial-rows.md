# The undo recipes committed a part of the rows

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** The reader restarted during the recipe for `DROP TABLE`. The pipeline exited with 0, and the table had 43,166 of 3,000,000 rows. The recipe for `UPDATE` skipped the rows that it had not received.

**Cause.** Both recipes were pipes. For the second `psql`, the end of its input ends the `COPY`, and it commits. `pipefail` would only change the exit code.

**Fix.** The recipes write a file, and load it only if that succeeded.

**Cost.** Local disk for the rows.

**Test.** `test_recipes_change_nothing_if_the_reader_fails` in `tests/test_archives.py` runs the manual's text through a connection that ends in the `COPY`.

# A held whole row of pg_stats had the enum label of as_of

**Found by** an independent tester (a model) of the readers.

**Symptom.** A current `WITH HOLD` cursor for `SELECT pg_stats FROM pg_stats` returned a label from before `RENAME VALUE` in a transaction with an earlier `as_of`.

**Cause.** Built-in row types counted as independent of the catalogs, although they can contain `anyarray`, `aclitem[]` or a `reg` type.

**Fix.** The check descends into the columns of built-in row types and the elements of built-in arrays.

**Cost.** Catalog cache lookups for each column of a held cursor. Not measured.

**Test.** `test_held_whole_rows_of_statistics_have_the_current_labels`.

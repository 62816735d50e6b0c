# `migrate` deleted the wrong row of a table without a key

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** The source deleted the row with `'1 mon'`, and the cluster that with `'30 days'`. The cut-over failed, or with `--comparison-jobs 0` kept the wrong row.

**Cause.** As in stock PostgreSQL, the subscription's worker took the first row whose values are equal under `=`.

**Fix.** With `lakeshared.copy_verbatim`, equal values must also have the same bytes or the same text. Bytes alone could differ in padding, and the worker skips a change whose row it does not find.

**Test.** `test_keyless_table_loses_the_row_that_the_source_deletes` in `tests/test_migrate_schemas.py`.

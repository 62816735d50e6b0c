# An Iceberg snapshot omitted rows that another extension supplies

**Found by.** An independent tester (a model), from reading the code.

**Symptom.** `iceberg publish` of a TimescaleDB hypertable succeeded with 299,281 of 606,000 rows. The others were in
compressed chunks. `verify` was right, because it compares each heap by itself.

**Cause.** It took the heaps of a table and its children for the whole table.

**Fix.** It explains a query of the table. Unless that plan only concatenates sequential scans of those heaps, it reuses no image
and copies the query's result. That needs no knowledge of an extension, and also covers other table access methods.

**Cost.** Such a table is copied whole. Each table takes one more `EXPLAIN`.

**Test.** `test_table_that_another_library_scans_has_the_rows_of_its_query` in `tests/test_iceberg.py`.

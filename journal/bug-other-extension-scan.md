# A columnar scan omitted rows that another extension supplies

**Found by.** An independent tester (a model) of clients and extensions.

**Symptom.** With TimescaleDB and compressed chunks, `count(*)` returned 422,881 of 600,000 rows.

**Cause.** The planner took every permanent heap for the whole table. It also ran before the path hooks of later
libraries, so it could not see that they replace a table's paths.

**Fix.** Patch 0503 runs the pushdown hook after all others. A table or partition with another library's custom path is
not pushed down.

**Cost.** Such tables are read from pages.

**Test.** `test_table_whose_paths_a_library_replaces_is_not_pushed_down` in `tests/test_other_libraries.py`.

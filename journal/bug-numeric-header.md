# `pg_column_size` inside a function saw a longer `numeric`

**Found by.** A caveat in the manual, which an independent tester (a model) reproduced.

**Symptom.** A PL/pgSQL function that wraps `pg_column_size` returned three more bytes for each row of a columnar scan than on pages.

**Cause.** Scan nodes rebuild a `numeric` with a four-byte header, and the planner sees only direct calls.

**Fix.** The executor gives short values of a table's columns the one-byte header that pages have. In a column with `STORAGE PLAIN`, the header depends on how each row was written,
and for `max` on the number of rows, so those cases remain. Images do not store the header, and the planner cannot see which functions depend on it. Reading pages for every
user-defined function of a `numeric` would cost far more than the difference in a size.

**Cost.** One more copy of the variable-length columns of each result batch. Not measured.

**Test.** `test_a_function_sees_the_stored_size_of_a_numeric`. Its variant for `STORAGE PLAIN` is an expected failure.

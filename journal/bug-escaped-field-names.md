# A subquery's whole row had escaped field names

**Found by.** An independent tester (a model) of SQL.

**Symptom.** In a `LATIN1` database, `to_jsonb(t)` of a joined subquery had the key `a\xf1o`.

**Cause.** Column names were read with the function for messages, which escapes bytes that are not UTF-8.

**Fix.** A fragment keeps them as C strings.

**Cost.** None.

**Test.** `test_a_whole_row_has_its_field_names_in_the_database_encoding` in `tests/test_pushdown_subqueries.py`.

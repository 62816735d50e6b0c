# `verify` failed on an intact cluster

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** It reported a mismatch after two tables swapped names, and an error after `REFRESH MATERIALIZED VIEW ... WITH NO DATA`. From a
WIN1252 database it could not list a Cyrillic database name.

**Cause.** Each query resolved the table's name anew. The list of databases was converted to the client's encoding.

**Fix.** Each query returns the OID that the name meant, and the comparison is repeated if that is another. Database names are not converted.

**Cost.** None measured.

**Test.** `test_verify_follows_a_table_that_changes_while_it_waits` and `test_verify_lists_database_names_of_another_encoding` in `tests/test_tool_sessions.py`.

# An omitted column loses its Iceberg field ID (open)

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** The first publication after the upgrade or a recreation omits a column. A later one gives it a new ID, and
a filter on an earlier snapshot returns 0 rows instead of 100. It is a regression of [the field ID
fix](bug-iceberg-field-ids.md).

**Cause.** From reading: once one column of a table has a recorded source, no other is matched by name.

**Fix.** None attempted yet. A column without a source could be matched by name in all recorded schemas.

**Cost.** None yet.

**Test.** The expected failure `test_column_keeps_its_field_id_if_a_recreated_table_first_excludes_it`.

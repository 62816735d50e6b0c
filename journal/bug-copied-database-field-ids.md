# Copies of a database shared Iceberg field IDs

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A database was recreated from its template, and a table got other columns. A filter on the earlier snapshot returned
0 rows instead of 100.

**Cause.** A table was identified by its OID, which copies of a database share.

**Fix.** The database's OID is part of the identity.

**Cost.** None.

**Test.** `test_table_of_a_recreated_database_takes_field_ids_by_name` in `tests/test_iceberg.py`.

# REINDEX CONCURRENTLY counted as a revocation on readers

**Found by** an independent tester (a model) of the readers.

**Symptom.** After it ran on a partitioned table, a plain role's `REPEATABLE READ` transaction got `40001` for that table.

**Cause.** The comparison of access lists all of `pg_inherits`, to find detached partitions. That catalog also has index partitions, which
get new OIDs, and the writer's temporary child tables.

**Fix.** It omits both, as it does for the other facts.

**Cost.** A join in the comparison. Not measured.

**Test.** `test_index_partitions_and_temporary_children_do_not_narrow_access`.

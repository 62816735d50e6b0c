# A materialized CTE read a foreign partition twice

**Found by** a model that read the fix for [materialized CTEs](bug-materialized-cte.md).

**How it showed.** Two references to one CTE returned different values of a `file_fdw` partition.

**Cause.** The test for foreign tables looked only at the parent, so each scan contained the CTE's query.

**Fix.** It also covers partitions and inheritance children.

**Cost.** The rows of such a CTE pass through PostgreSQL. Not measured.

**Test.** `test_a_cte_over_a_foreign_partition_is_evaluated_once`.

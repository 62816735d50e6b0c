# The cluster rejected rows that `migrate check` had accepted

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `start` failed for good on a `CHECK` that old rows no longer satisfy, such as `expires_at > now()`, and on a table that is partitioned by the hash of an enum.

**Cause.** The copy skipped only `NOT VALID` constraints. An enum's hash depends on its OIDs, so the rows belong to other partitions on the cluster.

**Fix.** With `lakeshared.copy_verbatim`, constraints of tables and domains apply only if they are immutable. `check` lists the partitioned table.

**Test.** `test_constraints_that_old_rows_violate_do_not_affect_the_copy` and `test_check_lists_what_cannot_be_replicated` in `tests/test_migrate_schemas.py`.

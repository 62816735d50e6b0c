# verify reports a database that is dropped by force

**Found by.** An independent tester (a model) of the fix for databases that are dropped during `verify`.

**Symptom.** Without a reader, `verify` reported 60 problems on an intact cluster.

**Cause.** It lists the databases again as soon as its session is terminated, which is before the `DROP` commits.

**Fix.** Open. No attempt yet.

**Cost.** None.

**Test.** The expected failure `test_verify_skips_a_database_that_is_dropped_by_force`.

# A monitoring grant breaks a restore into stock PostgreSQL

**Found by.** An independent tester (a model) of clients and dumps.

**Symptom.** After `GRANT SELECT ON lakeshared.scans`, `pg_restore` into stock PostgreSQL exited with 1.

**Cause.** `pg_dump` includes the changed privileges of an extension's objects.

**Fix.** Open. Omitting them would lose the grant in a restore into Lakeshared.

**Cost.** None.

**Test.** The expected failure `test_dump_with_a_monitoring_grant_needs_no_extension`.

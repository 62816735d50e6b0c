# A rollback during `VACUUM FULL pg_class` deleted a committed table

**Found by.** An independent tester (a model) who recorded and checked a workload with DDL.

**Symptom.** One session rolled back an `ALTER TABLE` while another rewrote `pg_class`. In 9 of 40 attempts the table no longer existed. Stock PostgreSQL 17 lost 11 of 40.

**Cause.** DDL unlocks a catalog before its transaction ends. The rewrite defers an updated row until it meets the next version. If that was dead, it discarded the deferred row too,
also if the cause was an abort, which makes that row live again.

**Fix.** Patch 0031 discards the row only if the update has committed. The end of the rewrite writes it, now with its mapping for logical decoding.

**Cost.** None.

**Test.** `tests/test_catalog_rewrites.py`.

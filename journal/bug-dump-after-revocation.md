# A dump by a role other than a superuser lost rows and definitions

**Found by** an independent tester (a model) of the readers' fixes. No release has this bug.

**Symptom.** `pg_dump` on a reader exited with 0, and had 0 of 1,000 rows of a table that was reloaded meanwhile. During a repeated
migration, 16 of 20 dumps lacked a trigger that existed at every LSN.

**Cause.** Once access has narrowed, a transaction keeps its snapshot and uses the newest catalogs. `COPY` starts no executor, so it skipped
the comparison of definitions. And `pg_get_triggerdef` returned NULL for an OID that the snapshot had listed.

**Fix.** The comparison also runs in the permission hook, which `COPY` calls. In such a transaction, queries of system catalogs and the
functions that print definitions raise `40001`.

**Rejected.** Failing every transaction that has run `LOCK TABLE` would end hours of copying after an unrelated `DROP`.

**Cost.** Such a dump, or a driver's catalog query, fails if access narrows before it has read the definitions. Superusers are unaffected.

**Tests.** `test_copy_after_a_revocation_fails_only_for_a_replaced_table`, `test_definitions_are_refused_after_a_revocation`.

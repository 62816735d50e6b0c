# Two checks of a tablespace relied on relation files

**Found by** an independent tester (a model) of the writer's pages.

**Symptom.** `pg_tablespace_databases` omitted a database with permanent tables. `DROP TABLESPACE` and a concurrent `CREATE TABLE` in it both
committed in 39 of 400 attempts.

**Cause.** PostgreSQL uses the relation's file for both, and a permanent relation has none.

**Fix.** The function asks storage for each database. A creation locks its tablespace until its transaction ends. `DROP TABLESPACE` does not wait for
that lock if the tablespace is not empty, so it fails at once as in PostgreSQL.

**Cost.** One more lock for each transaction that creates a relation in a tablespace of its own.

**Test.** `tests/test_tablespaces.py`.

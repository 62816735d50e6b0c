# TimescaleDB refused a reader's CREATE TEMP TABLE AS

**Found by.** An independent tester (a model) of readers.

**Symptom.** With TimescaleDB loaded, the statement failed with `25006`.

**Cause.** According to TimescaleDB's source, its utility hook calls `PreventCommandIfReadOnly` for most DDL that it handles, which in recent versions includes
plain `CREATE TABLE`. The hook runs before `standard_ProcessUtility`, where a reader exempts commands on temporary tables.

**Fix.** Patch 0316 extends that exemption to the read-only checks of a utility hook, for the hook's own statement only. If its handler then reaches a permanent
object, the layers below refuse the write, as for any temporary table. With a development build of TimescaleDB 2.33, `CREATE`, `ALTER`, `DROP`, `TRUNCATE`, `REINDEX` and `ANALYZE` on temporary tables worked, and
those on a hypertable or that would create one were refused.

**First attempt.** `ANALYZE` still failed, because its handler calls `PreventCommandDuringRecovery`.

**Cost.** None.

**Test.** `test_table_is_created_from_a_query_under_a_utility_hook_like_timescaledbs`. CI does not install TimescaleDB, so the example `other_library` makes the same calls.

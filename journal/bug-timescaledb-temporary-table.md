# TimescaleDB refuses a reader's CREATE TEMP TABLE AS

**Found by.** An independent tester (a model) of readers.

**Symptom.** With TimescaleDB loaded, the statement fails with `25006`.

**Cause.** According to TimescaleDB's source, its utility hook calls `PreventCommandIfReadOnly` for most DDL that it handles, which in recent versions includes
plain `CREATE TABLE`. The hook runs before `standard_ProcessUtility`, where a reader exempts commands on temporary tables.

**Fix.** Open, and not attempted. An exemption in `PreventCommandIfReadOnly` would run TimescaleDB's DDL handlers on a standby, which they do not expect.

**Cost.** None.

**Test.** `test_table_is_created_from_a_query_under_a_utility_hook_like_timescaledbs` is an expected failure. CI does not install TimescaleDB, so the
example `other_library` makes the same call.

# After an upgrade, a copy of `template0` has the old `lakeshared.scans` (open)

**Found by.** A developer (a model), who reproduced a suspected bug.

**Symptom.** In a cluster that 0.1.0 created, a new database from `template0` has no column `cpu_time` in `lakeshared.scans`.

**Cause.** `template0` has version 1 of the extension, and accepts no connection in which to update it.

**Fix.** None was attempted. An automatic update needs a session in `template0`, which makes `CREATE DATABASE` wait or fail, and
DDL in the database that recovery from a damaged `template1` relies on. `ALTER EXTENSION lakeshared UPDATE` corrects the new database.

**Test.** `test_database_from_template0_has_the_current_scans_view` in `tests/test_format_fixtures.py`, an expected failure.

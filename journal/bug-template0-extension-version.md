# After an upgrade, a copy of `template0` had the old `lakeshared.scans`

**Found by.** A developer (a model), who reproduced a suspected bug.

**Symptom.** In a cluster that 0.1.0 created, a new database from `template0` had no column `cpu_time` in `lakeshared.scans`.

**Cause.** `template0` had version 1 of the extension, and accepts no connection in which to update it.

**Fix.** A writer whose state lacks the stored file `lakeshared_updated_template` starts a background worker, which updates the extension in `template0` and stores that file.
New clusters have it from their creation. Doing this in the upgrade of the table descriptors would have missed each cluster that an earlier release has already upgraded.

**Cost.** One session in `template0` at the first start. A `CREATE DATABASE` that precedes it still copies the old version. Other databases, including `template1`, need `ALTER EXTENSION lakeshared UPDATE` as before.

**Test.** `test_database_from_template0_has_the_current_scans_view` in `tests/test_format_fixtures.py`, for each format.

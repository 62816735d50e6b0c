# A dump of an imported cluster did not load into PostgreSQL

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

`pg_dump` wrote `CREATE EXTENSION lakeshared`.

## Cause

`pg_dump` omits an extension only if its OID is below 16384. An imported directory's counter is past that.

## Fix

Import changes the extension's OID to 16383, with its dependencies and comment. Clusters that are already
imported need `pg_dump --exclude-extension=lakeshared`.

## Cost

None measured.

## Test

`test_import_runs_no_user_function_and_gives_a_login_and_a_portable_dump` in `tests/test_import.py`.

# Import ignored parts of the source's configuration

## Found by

An independent tester (a model) of upgrade, import and restore.

## Symptom

A source that ran as `postgres -D CONFIG_DIRECTORY` was imported with the unused `pg_hba.conf` of its data
directory. A source with 11 replication origins could not be imported.

## Cause

The `-D` in `postmaster.opts` was ignored. The single-user sessions had the default `max_replication_slots`.

## Fix

That directory is used if it has a `postgresql.conf` and is no data directory. The sessions have a slot for
every possible origin. A configuration directory that only `PGDATA` named, or that is on another host, needed
[another fix](bug-import-unknown-configuration.md).

## Cost

None measured.

## Test

`test_import_follows_a_configuration_directory_and_keeps_many_origins` in `tests/test_import.py`.

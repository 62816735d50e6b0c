# `pg_dumpall` lost tablespaces' locations

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

After a writer restart the dump had `LOCATION ''`, and did not load into PostgreSQL.

## Cause

A rebuilt data directory has directories instead of links in `pg_tblspc`, and the location was not stored.

## Fix

Redo and import store the location as a file of the system state, and a patch makes `pg_tablespace_location()`
read it. Recreating the link was rejected: the path can be missing on another host, or shared by nodes on one.

## Cost

The locations of existing tablespaces are lost; dump those with `--no-tablespaces`.

## Test

`test_dump_has_the_location_of_a_tablespace_on_a_reader_and_after_a_restart` in `tests/test_dump_restore.py`.

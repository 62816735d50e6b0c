# A lost `access/rules` object removed all restrictions

## Found by

An independent tester (a model) of upgrade, import and restore.

## Symptom

Without that object, `verify` passed, and a role that the imported rules reject logged in. `verify` also
skipped the saved unlogged tables.

## Cause

A missing object meant that the cluster was not imported.

## Fix

The cluster's record says that the creation wrote the object. Servers, `restore` and `verify` then fail
without it, unless `hba_file` is set. `verify` also reads the saved files that the next writer needs.

## Cost

The cluster's record has version 2; version 1 is still read.

## Test

`test_lost_access_rules_and_damaged_saved_files_are_reported` in `tests/test_creation.py`.

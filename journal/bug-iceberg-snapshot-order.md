# An older Iceberg snapshot became current

## Found by

An independent tester (a model) that followed other testers' leads.

## Symptom

A slow `publish` finished after a later one. The table went back to the older LSN, and `expire --keep 1`
deleted the newer snapshot.

## Cause

A commit appended its snapshot without comparing LSNs.

## Fix

Snapshots are kept in LSN order, with times in the same order. The older one is not dropped, because its
command promises all its tables at one LSN.

## Cost

`publish --lsn` no longer makes an earlier state current; read it by its snapshot ID.

## Test

`test_snapshot_of_an_earlier_lsn_does_not_become_current` in `tests/test_iceberg.py`.

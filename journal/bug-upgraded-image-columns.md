# Images lack a column that was added before the upgrade

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

A column with a default was added under 0.1.0, with no later write. After the upgrade, `flush --image`
succeeded, and no Parquet image had the column. Iceberg publication was correct.

## Cause

From reading: version 1 of the storage state has no `alteration_lsns`, so no table counts as altered.

## Fix

Open. Counting every table as altered would make the first `flush --image` rewrite all images. `VACUUM FULL` of
the table gives it new ones.

## Cost

None.

## Test

`test_flush_images_a_column_that_was_added_before_the_upgrade` (xfail) in `tests/test_format_fixtures.py`.
Its archive was written by 0.1.0, with `harness.format_fixture --added-column`.

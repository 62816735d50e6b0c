# Images lacked a column that was added before the upgrade

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A column with a default was added under 0.1.0, with no later write. After the upgrade, `flush --image` succeeded, and
no Parquet image had the column.

**Cause.** Version 1 of the storage state has no `alteration_lsns`, so no table counted as altered.

**Fix.** Every table of a version 1 state counts as altered at its covered LSN. An earlier attempt had rejected that as too
expensive, but storage nodes already rewrite every image of over 16 pages after the upgrade.

**Cost.** The first `flush --image` waits for that rewrite. Not measured.

**Test.** `test_flush_images_a_column_that_was_added_before_the_upgrade` in `tests/test_format_fixtures.py`. Its archive was
written by 0.1.0, with `harness.format_fixture --added-column`.

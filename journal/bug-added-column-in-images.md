# Parquet and Iceberg readers missed an added column's default

## Found by

Independent testers (models) of storage and of clients.

## Symptom

After `ADD COLUMN ... DEFAULT 5` and `flush --image`, the newest image lacked the column. With `DEFAULT
'infinity'`, an Iceberg snapshot had nulls in a `NOT NULL` column.

## Cause

Only changed pages made an image due. The encoder stored a default without a Parquet form as null, and did not
mark the row in `_ls_overflow`.

## Fix

Each shard records the LSN at which a table's columns last changed, and `flush --image` rewrites the older
images. `required_image_lsns` was not used, because it would refuse scans after each `ALTER TABLE`.

The encoder marks such rows. Because existing images lack the mark, `iceberg publish` reads each row from
PostgreSQL that predates a column with a default and has null in it.

## Cost

`storage_state` has version 2; version 1 is still read. A table that was altered before the upgrade gets the
column with a stripe's next image.

## Test

`test_flush_images_added_columns_and_marks_defaults_without_a_parquet_form` in `tests/test_parquet_images.py`,
and `test_added_default_outside_the_iceberg_type_is_an_error` in `tests/test_iceberg.py`.

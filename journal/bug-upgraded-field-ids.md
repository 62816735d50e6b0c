# A rename after the upgrade changed an Iceberg field ID

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

A table was last published by 0.1.0, and a column was renamed. The next publication changed its field ID from 2
to 3, and a filter on the earlier snapshot returned 0 rows instead of 100.

## Cause

A version 1 record has no table OID, so the table counted as recreated and was matched by name.

## Fix

With such a record, a column with the same `attnum` and type counts as renamed, unless some name has another
`attnum` now. Partly open: the record cannot tell a rename from a recreation. A rename with a type change, or
with reuse of the old name, is still matched by name. Publishing each table once before changing it avoids both.

## Cost

If the table was recreated since 0.1.0 published it, with no name moved, a new column takes the ID of an old one
with its `attnum` and type, as in 0.1.0.

## Test

`test_column_renamed_before_the_next_publication_keeps_its_field_id` and the xfail test after it in
`tests/test_format_fixtures.py`.

# Images took the columns of an aborted `ALTER TABLE`

## Found by

An independent tester (a model) that followed other testers' leads.

## Symptom

A transaction renamed and dropped columns, wrote a row and rolled back. In the next image, `balance` held the
values of `balance_cents`.

## Cause

The writer logs a descriptor before the first tuple that needs it, and nothing at an abort. Storage used the
newest one.

## Fix

Such a descriptor has its own record type. Storage takes only its layouts, and treats added columns as dropped
until the commit logs the descriptor again. Logging the old descriptor at the abort was rejected: a crash logs
nothing, and an image can be written before the abort.

Still open: `PREPARE TRANSACTION` logs the final descriptor, so `ROLLBACK PREPARED` leaves it until the
table's next write.

## Cost

One more WAL record for a transaction that alters a table and writes to it.

## Test

`test_images_have_only_committed_columns` in `tests/test_parquet_images.py`.
`test_rollback_of_a_prepared_rename_restores_the_name` is the expected failure.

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
until the commit. Logging the old descriptor at the abort was rejected: a crash logs
nothing, and an image can be written before the abort.

The first fix logged the final descriptor as committed, just before the commit record. That was wrong after
`ROLLBACK PREPARED`, and after a `COMMIT` that failed late. The system state now holds that descriptor under its
XID, and applies it at the commit record. Restoring the old descriptor at `ROLLBACK PREPARED` was rejected, because
images are also written while the transaction is prepared.

## Cost

One more WAL record for a transaction that alters a table and writes to it, and one at the next write.
A new record type, and the optional state chunk `pending_descriptors`.

## Test

`test_images_have_only_committed_columns`, `test_prepared_alter_table_takes_effect_only_at_its_commit` and
`test_alter_table_whose_commit_fails_leaves_the_columns` in `tests/test_parquet_images.py`.

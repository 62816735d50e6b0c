# A restore copied images with outdated columns

**Found by.** An independent tester (a model) of client histories and restores.

**Symptom.** A table was imaged, altered and dropped. After a restore to before the drop, and `flush --image`, Parquet readers got
a dropped column's values: a total of 100, where SQL returned 500.

**Cause.** The restore took the table's last alteration from the source's newest manifest, which no longer had the table.

**Fix.** An image is copied only if its own descriptor has the columns of the restored state.

**Cost.** An outdated image is downloaded twice. Not measured.

**Test.** `test_restored_image_of_a_dropped_table_has_its_last_columns` in `tests/test_restore.py`.

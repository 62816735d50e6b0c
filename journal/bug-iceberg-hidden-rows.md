# The files of an Iceberg snapshot held rolled-back rows

**Found by.** An independent tester (a model), from a caveat in the manual.

**Symptom.** Queries were right, but whoever opened a snapshot's data files read rows that had never been committed.

**Cause.** A snapshot reused an image with all its tuples, and hid the invisible ones by position deletes.

**Fix.** A stripe whose image has an invisible tuple is copied through PostgreSQL. An image does not tell a rolled-back tuple from a dead one, so that covers both.
A branch reuses no image, because the rows that its script has masked are committed ones. Committed rows that changed after an image, and dropped columns, remain in reused images.

**Cost.** A table with updates or deletions reuses only the stripes that were vacuumed before their image. The others take the time and the space of a copy.

**Test.** `test_files_have_no_row_that_was_never_visible` in `tests/test_iceberg_images.py`, and `test_iceberg_files_have_only_masked_values` in `tests/test_branch_masking.py`.

# A new Iceberg column read a partition's dropped column

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** In an earlier snapshot, a filter on a column that was added later matched the values of a partition's dropped column.

**Cause.** Only the parent's attribute numbers are reserved as field IDs, but the images of a partition or an inheritance child with further attributes were reused.

**Fix.** Such a relation is copied.

**Cost.** The time and the space of that copy.

**Test.** `test_later_column_does_not_read_a_further_column_of_a_partition` in `tests/test_iceberg_images.py`.

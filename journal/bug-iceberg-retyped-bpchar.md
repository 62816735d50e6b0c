# An Iceberg snapshot kept the padding of a column that became `bpchar`

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After `ALTER COLUMN status TYPE bpchar`, `status = 'late'` found 0 of 3,000 rows in the snapshot.

**Cause.** That change rewrites nothing, and the search for padded values used the type that the image has.

**Fix.** It uses the manifest's current type. The opposite change rewrites the table.

**Cost.** None.

**Test.** `test_text_that_becomes_bpchar_loses_its_padding` in `tests/test_iceberg_images.py`.

# A reader cannot drop a temporary table after its operator class (open)

**Found by** an independent tester (a model) of the readers.

**Symptom.** After `DROP EXTENSION pg_trgm` on the writer, `DROP TABLE` and `DISCARD ALL` fail with `XX000` for a temporary table with a trigram index.

**Cause.** Inferred: dropping an index opens it, which calls the options function of its operator class.

**Fix.** None attempted. It would need a way to drop an index without a relation cache entry.

**Test.** The expected failure `test_table_is_dropped_after_the_operator_class_of_its_index`.

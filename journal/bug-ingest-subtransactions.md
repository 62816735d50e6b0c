# One transaction with many subtransactions stopped every scan node

**Found by** an independent tester (a model) of large inputs.

**Symptom.** A load of 900,000 rows in `EXCEPTION` blocks, followed by `TRUNCATE`, stopped ingest for minutes. So did 2,500,000 such rows in 4,000
partitions.

**Cause.** A truncation visited every pending subtransaction for each bitmap word. A commit looked up each of its XIDs in each written table, and each
write searched a list of its transaction's tables.

**Fix.** A truncation visits each pending set once. A commit iterates over the shorter of its XIDs and the table's pending ones. The list of tables is
sorted.

**Cost.** None measured. Compaction and the closing of a stripe still visit each pending subtransaction for each segment.

**Test.** `tests/test_ingest_cost.py`.

# A scan of a large column default exceeded the memory limits

**Found by** an independent tester (a model) of storage.

**How it shows.** A table of 2 million rows has an `ADD COLUMN` default of 8,000 bytes, and a few rows of each row group have their own value.
After a restart, `count` of that column takes both scan nodes past 2.5 GiB on 32 cores, with limits of 768 MiB in total.

**Cause.** A column is estimated by its dictionary-encoded size, but decoding copies the default into each row, more than once. No budget covers those copies.

**Failed attempt.** With the copies added to the estimate, the nodes still passed 2.5 GiB. A column that gets no reservation is decoded by the query's
workers without one.

**Fix.** A column of datums is decoded in 32 batches, each about 1 MiB, and each batch goes into the deduplicating builder before the next is decoded.
The test's scan node peaked at 143 MiB instead of 786 MiB, in one run each.

**A sibling.** The builder stops deduplicating after 8,192 distinct values, and then copied the default for each later row. A stored column now always deduplicates datums of over 128 bytes.
A first limit of 1 KiB was too high: a second tester (a model) took a node to 552 MiB with three defaults of 1,000 bytes.

**Cost.** Speed was not measured.

**Tests.** `test_scan_of_a_large_default_takes_bounded_memory` in `tests/test_scan_memory.py`, and `long_datum_is_stored_once_after_many_distinct_ones` in the columnar crate.

**Follow-up.** Lowering the limit for stored columns removed it for temporary ones, so a top-N copied a long default for each row, as a later tester
(a model) showed. They have their limit of 1 KiB again: `temporary_column_stores_a_very_long_datum_once`.

# Compressed keys were expanded outside all memory limits (partly open)

**Found by** an independent tester (a model) of the readers.

**How it showed.** Three sessions ran `count(DISTINCT body)` on 4,096 compressed texts of 150 kB. A scan node with 256 MiB of query memory grew to over 2 GiB.

**Cause.** A batch ended at 8 MiB of TOAST values, but values that are compressed inline did not count. Memory is reserved after each batch.

**Fix.** They count with their expanded size. A column derives whether it has any when it is built or decoded, so no format changes. The same case peaks at 516 MiB.
Another tester reached 2 GiB with the same values on the build side of a join, so the output of a join or an `unnest` is now split by the same size.

**Still open.** The query fails with `53000`, because chunks and partitions are sized by stored bytes. `test_compressed_keys_above_the_memory_limit_spill` is expected to fail.

**Cost.** One pass over the datum headers of each new column. Not measured.

**Test.** `test_compressed_keys_take_bounded_memory`.

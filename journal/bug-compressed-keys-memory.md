# Compressed keys were expanded outside all memory limits

**Found by** an independent tester (a model) of the readers.

**How it showed.** Three sessions ran `count(DISTINCT body)` on 4,096 compressed texts of 150 kB. A scan node with 256 MiB of query memory grew to over 2 GiB.

**Cause.** A batch ended at 8 MiB of TOAST values, but values that are compressed inline did not count. Memory is reserved after each batch.

**Fix.** They count with their expanded size. A column derives whether it has any when it is built or decoded, so no format changes. The same case peaks at 516 MiB.
Another tester reached 2 GiB with the same values on the build side of a join, so the output of a join or an `unnest` is now split by the same size.

**Cost.** One pass over the datum headers of each new column. Not measured.

**Test.** `test_compressed_keys_take_bounded_memory`.

## The query then failed with `53000`

**Cause.** Chunks and partitions are sized by stored bytes, but hash tables kept each key expanded.

**Fix.** Once a table has a compressed or TOAST key, it keeps a BLAKE3 digest of each key above 256 bytes. Groups still output the stored datum.
Keys above 8 KiB no longer bypass a thread's table, since each step of the merge expanded them again: a test took 211 s with the bypass and 23 s without, under varying load.
A sort needs the contents, so one whose expanded keys exceed the memory is refused, and PostgreSQL sorts them.

**Rejected.** Expanded sizes in each estimate would change the protocol and every choice of partitions. Keeping the stored datum
for comparisons would read a TOAST value again for each match. Digests in all tables made joins on plain keys of 300 bytes 4 to 7 times slower.

**Not covered.** A key of up to 256 bytes that a wide row moved to TOAST still takes more than its estimate.

**Cost.** Equality of long keys relies on BLAKE3's collision resistance. A join pays for digests if any column of its build side has such a value.
Queries on plain keys took 1.0 to 1.6 times as long, in one comparison on a loaded machine.

**Tests.** `test_compressed_keys_above_the_memory_limit_spill`, `test_keys_that_expand_beyond_the_memory_limit_match` and
`test_window_keys_that_expand_beyond_the_memory_limit_are_sorted`.

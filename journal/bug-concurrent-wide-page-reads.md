# Concurrent page reads of a wide table had no common memory limit

**Found by** the case of an independent tester (a model) of limits, after [the first fix](bug-unbudgeted-memory.md).

**How it showed.** 64 sessions that read a table of 32 MB with 1,600 columns took a storage node to 1,100 MiB.

**Cause.** Each of several hundred threads could decode a million values at once, and could read and parse its own copy of the image's page index.

**Fix.** A step decodes a quarter as many values, and eight large reads decode at a time. Concurrent reads share one load of an index, and 16 reads
with a large index download at a time. The same sessions took 376 and 389 MiB instead of 1,098 and 1,112 MiB, with a disk cache of 8 MiB.

**Failed attempt.** With the default disk cache, the limit of eight alone lowered the peak only from 1,214 to about 870 MiB, probably because each
allocator arena keeps the freed memory of its steps for two seconds. With all changes it is 732 MiB, while the cache warmer also decodes the whole image.

**Cost.** Bulk reads from the Parquet images of wide tables use at most eight cores. Speed was not measured.

**Test.** `test_concurrent_page_reads_of_a_wide_table_take_bounded_memory` in `tests/test_scan_memory.py`.

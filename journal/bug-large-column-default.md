# A large column default exhausted the memory of every storage node

**Found by** an independent tester (a model) of stress loads.

**How it showed.** One `ADD COLUMN ... DEFAULT repeat('x', 1500000)` on 200 empty partitions, or 16 of them on a table of 360 kB, took both
storage nodes past 2 GiB, and again after each restart.

**Cause.** The catalog holds such a value in 6 kB, but descriptors held it uncompressed. Every shard's manifest has every descriptor, and an image
repeats the value in each row: 5.4 GB for one page.

**Fix.** A logged descriptor has at most 8 KiB of missing values, which is what a row could hold. Each further one becomes a TOAST pointer to no value.
Storage and scan nodes apply the same limit to older WAL and stored state. Scans never depended on the stored value, since each query has its own descriptor.
Parquet has null for such a value, as for any value in TOAST, and an Iceberg snapshot takes those rows from PostgreSQL.

**Rejected.** Replacing the value by null would have made Iceberg reuse the images, with wrong nulls. A rewrite of the table, or a refusal, would not
have helped imported tables or clusters that already had such a default.

**Cost.** Direct readers of Parquet images do not see these defaults.

**Tests.** `test_default_that_is_too_large_for_images_is_published` in `tests/test_iceberg.py`, and
`test_large_column_defaults_stay_out_of_manifests_and_images` in `tests/test_limits.py`.

## A default just below the limit

An independent tester (a model) of storage then found that cold page reads of 4 million narrow rows with a default of 8,000 bytes took both storage
nodes to 4.5 to 5 GiB. A read decoded the default for every row of its pages, 1.8 MB for each page, and the size of its steps counted only columns.

Each byte of a missing value now counts as one value, so a step decodes about 1 MiB of them, or one page. This also applies to existing images.
In one run of that case, the nodes peaked at 449 and 770 MiB. Speed was not measured. [Reads later stopped copying them.](test-margins.md)
The test is `test_page_reads_of_a_table_with_a_large_default_take_bounded_memory` in `tests/test_scan_memory.py`.
[Scan nodes had this problem too.](bug-scan-of-large-default.md)

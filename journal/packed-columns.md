# Packed columns on the local disk

## Problem

At 2 TB most scanned columns are on a scan node's disk, where they were kept as Parquet. [That choice](image-tiers.md) assumed 1 to 2 ns of
decoding for a value, from the best of 100 runs over one image without dead rows. With a tenth of the columns in memory, the analyst mix
took 6.6 times its CPU time in memory, or about 10 ns for each missing value.

The profile was flat. Parquet pages have under 1,000 values, so that a heap page is cheap to rebuild, and each has its own zstd tables. An updated
table also needs its row index decoded and its dead rows removed, for each scan.

## Roofline

The mix's mean query reads 3 bytes a row from the disk, and takes 4 ns a row in memory. At 3 GB/s for 16 cores (assumed), the disk needs 16 core-ns a row,
so everything else must take under 12 ns a row for the disk to be the limit. Parquet took 22.

## Options

| Option | Outcome |
|---|---|
| Faster Parquet decoding | Not built. No function had over 8% of the samples |
| Larger Parquet pages | Not built. Every page read of a storage node would pay for them |
| The engine's byte-aligned codes | Not built. The mix's columns take 494 MiB that way |
| `O_DIRECT` | Not built. It saves the kernel's copy, but by default half of a node's memory is page cache, which then holds packed columns |
| Reading only the blocks with matching rows | Not built. One dealer has about 12 rows in a segment, whose columns have 2 to 40 blocks of 4 KiB |
| **The engine's codes, bit-packed in blocks of 256** | Chosen |

Plain bit-packing would be far larger than Parquet for two kinds of column. For nearly sorted ones, a block stores differences from a sloped line, and a column has a common
factor. For those that are mostly null, a bitmap marks the starts of runs.

A column is packed when a scan reads it from the disk while the memory is full. So a cold scan, a node whose data fits in memory and a single pass over history
pay nothing. Evicted tails use the same encoding, and are now read ahead instead of on the engine's threads.

## Measurements

12 million loans, a 16th of them updated once, and 12.75 million payments, all in images. Each of 37 templates ran twice by itself on 4 threads, with
`table_memory_mib = 50` and the node's files removed from the page cache before each query. **The machine's load average was over 100 on 32 cores**, so only CPU time and bytes are
given, and the builds did not alternate.

| Mean core-ms (MB from the disk) | In memory | Parquet | Packed |
|---|---|---|---|
| Selective | 7 | 124 (16) | 62 (18) |
| Aggregate | 48 | 371 (44) | 147 (42) |
| Join | 101 | 501 (46) | 257 (57) |
| Window | 82 | 339 (24) | 169 (30) |
| The mix | 47 | 313 (34) | 141 (36) |

The kernel's reads are now 37% of the profile. That build left `paid_at` as Parquet and decoded tuple addresses by row; the gain of changing each was not measured.

## The mix still misses its target

One scan node on its own 4-core machine, with 40 million loans, as many payments and 1,000 commits a second. In memory its tables took 3.5 GiB. A loop dropped its files from the
page cache about four times a second, which took 9% of the cores. One run each, of `bench.scan_interference alone`:

| | In memory | `table_memory_mib = 165` |
|---|---|---|
| 12 clients in a closed loop | 20 queries/s | 3.9 to 5.9 queries/s |
| 4 queries a second, p50 and p99 | 64 and 434 ms | 1,285 ms; 3 of 218 reached the 30 s timeout |
| Read from the disk, which gives 1,600 to 2,000 MB/s | | 450 to 580 MB/s |

The cores were 27% in the engine, 20% in reads and 21% idle. I did not find why they idle, or which queries time out.
The first suspects are `borrower_name`, which is not packed, and the read-ahead window, which shrinks to 0.9 MiB at that memory limit.

## Selected rows of wide columns

Two nodes with `table_memory_mib = 100` and 1.3 GiB of scanned columns ran the mix on 8 million loans and 32 million payments, with their files in the page cache.
A query took about 140 core-ms, against 90 in memory. The slowest template was the held-out `collections_queue`, **which therefore guided this change**.
It decoded all of `borrower_name` for one dealer's rows.

A scan now evaluates an equality first if a wide column does not fit in memory, and decompresses only the pages of the matching rows.

| `bench.analyst_mix alone`, alternating, at a load average of 120 | Core-ms | ms |
|---|---|---|
| Whole column | 1,153; 1,105 | 643; 595 |
| Selected rows | 277; 230 | 182; 173 |

The whole column is still read and verified, because a part has one checksum. The mix with a cold page cache was not repeated.

## Small caches and correctness

With 1 MiB for each cache, stripes of 16 blocks, an image after each flush and 2 s of retention, 4,590 differential queries had no difference. Only 6% of them
read the disk and 3% the object store, because the tables are small. The history check had no violation in 220 faults with such caches. Both ran before packing existed.

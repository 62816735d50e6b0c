# Reading images by column, in one round trip

## Problem

A scan node downloaded each image whole before it could skip any of it. On empty nodes, a query for one day of 150 million rows took
3.0 s and 921 MiB, as much as a sum over all of them. Each download took a thread, and the query started after the last one.

## Rooflines

| Tier | Limit | For one column of 100 million rows (222 MiB in 132 images) |
|---|---|---|
| Object store, latency | One round of requests; the slowest takes 100 ms | 0.1 s |
| Object store, bandwidth | 1.2 GB/s at 10 Gbit/s (assumed) | 0.19 s |
| Object store, requests | S3 documents 5,500 GETs a second for each prefix | 0.02 s at one for each image, 0.29 s at one for each row group |
| Local disk | 2 GB/s (assumed) | 0.12 s |
| Decoding | One dependent addition for each value, about 0.3 ns | 0.03 core-s |
| Memory | 125 GB/s (measured), at 4 bytes a value | 0.003 s |

So round trips and requests decide first, then bytes. Decoding matters only if it exceeds about 8 ns a value on 8 cores.

## Layout

| Option | Sequential round trips | Requests for each column of an image | Outcome |
|---|---|---|---|
| Whole files | 1 | 1, with all columns | The old design. The ledger's `balance` is a tenth of its file |
| Footer, then chunks | 2 or 3 | 4 to 12, one for each row group | Not built. Nothing is pruned without a request, and Parquet's bounds omit `NaN`, infinite dates and TOAST values and include dead rows |
| The page index, then pages | 2 | The same | Not built. The index is 100 KB, which exceeds a third of the columns of `loans` |
| **A column's chunks together; positions and statistics in the manifest** | 1 | 1 | Chosen |

Parquet prescribes no order of chunks, and PyArrow, DuckDB and PyIceberg read the files as before.

| Cost | Size |
|---|---|
| Manifest | 672 bytes for an image of `loans` (12 columns), 387 for `payments`: at most 44 MB for 2 TB, over all shards |
| File | 1% more for `loans` and 2% for `payments`: the lists of pages |
| Statistics | 2.6% of the samples of `measure_image` |
| A page read that misses the storage node's disk | About 9 concurrent requests instead of 5 for `loans`, computed from chunk sizes and not timed |

## Statistics

Every type maps to a 128-bit key that never decreases with the value. An even key is exact and an odd one is truncated, so one
comparison handles floats, long text, `numeric` beyond four places and overflow. A first design treated all text and `numeric` keys as
truncated; it could not skip an image of paid-off loans for `balance > 0`.

Bounds for each row group would have multiplied the statistics by 4 to 12. They are stored as two bytes instead: 256ths of the image's range.

Two mistakes, both caught by tests. The first version kept Parquet's epoch in the keys of dates; the property test that compares statistics
with decoded values failed on it. And an open stripe was pruned only by integer zone maps, so a second query read what the first had skipped.

## Decoding

`measure_image`, in ns a value, the best of 100 on a machine with a load average above 40. The first column already reads pages
through their own list and builds `Column`s from dictionaries directly. The second adds constant-width unpacking of deltas and four
dictionary indexes for each load.

| Column | Direct pages | Unrolled | Bytes a value |
|---|---|---|---|
| `loan_id` | 3.95 | 0.76 | 0.07 |
| `balance` | 2.00 | 0.84 | 3.10 |
| `dealer_id` | 2.23 | 1.55 | 1.75 |
| `days_past_due` | 3.20 | 1.98 | 0.81 |
| `state` | 3.59 | 1.91 | 0.53 |
| `borrower_name` (the general path; the difference is noise) | 60 | 43 | 17.0 |
| `balance`, 5% dead rows | 5.01 | 3.56 | 3.38 |

That is 3 to 6 times the roofline for integers. The slower columns are those that zstd compresses, in pages of under 1,000 values. Most of the
cost of dead rows is decoding the row index, which a scan does once for all columns and this measurement once for each. Not tried: 32-bit sums straight into the codes, and
integer pages without entropy coding.

## Result

    python -m bench.scan_tiers --rows 100000000 --duckdb-threads 64 256

One scan node and DuckDB 1.5.5 with `httpfs` and connection caching took turns on 8 cores, through one store with 30 to 100 ms of
latency, without writes. **The machine's load average was above 120 on 32 cores, so times are inflated and uneven.** The disk was a memory file system. All results were equal.
Three runs each, in ms:

| Query | DuckDB, 256 threads | Object store | Disk | Memory | Fetched | Its columns in Parquet |
|---|---|---|---|---|---|---|
| One day | 746, 1,598, 573 | 112, 136, 135 | 32, 19, 43 | 5, 4, 5 | 3.5 MiB | |
| One column | 1,988, 2,019, 1,755 | 925, 909, 695 | 513, 384, 847 | 34, 33, 87 | 222.4 MiB | 222.0 MiB |
| By dealer | 6,988, 8,870, 8,971 | 2,629, 2,722, 1,264 | 772, 1,877, 1,565 | 132, 297, 334 | 392.4 MiB | 391.5 MiB |

With 64 threads, DuckDB was slower on both full scans. The new layout does not explain its times: on the old one, "by dealer" took it 6,270 and 8,180 ms.
From its local files, the previous release took 1.9 and 2.7 core-s for that query, and this one 0.8 to 1.7, in runs that did not alternate.

A cold scan is still 2 to 3 times its roofline of 0.3 s. The profile of a scan from the disk is flat: kernel copies and page clearing have a fifth of the samples. Not measured: a billion rows, a real disk, and scans beside writes.

## The test store

It hashed a whole object at its first read, under one lock that uploads also held while they synced. Large objects now get their
ETag from the file's identity, and locks are by key. It sent 222 MiB in 0.2 core-s, a quarter of the scan node's time.

## A billion rows

    python -m bench.scan_tiers --rows 1000000000 --runs 2 --duckdb-threads 256
    python -m bench.scan_tiers --rows 1000000000 --runs 2 --duckdb-threads --write-rate 2000

The load average was 120 to 240, so the full scans got about one core and their times show no limit of the design. DuckDB's runs came first. All results of a command were equal.

| From the object store, two runs | DuckDB 1.5.5 | No writes | 2,000 updates a second |
|---|---|---|---|
| One day, ms | 5,425, 6,123 | 125, 111 | 469, 372 |
| One day, resident MiB | | 117, 121 | 171, 176 |
| One column, s | 35.2, 51.2 | 16.5, 14.6 | 14.5, 19.6 |
| One column, core-s | 34.7, 38.6 | 19.0, 14.0 | 20.0, 26.1 |

Without writes, one day fetched 3.5 MiB, as at 100 million rows, and the column 2,225 to 2,242 MiB, ten times as much. With writes, storage nodes read from the store too,
so the scan's bytes are unknown. Opening a stripe with updates then built its addresses row by row; it now does so by run, and that gain is unmeasured.

# Encoding heap pages as Parquet

## Problem

A Parquet file is the only copy of a stripe, so it must give back the pages byte for byte, for any
type and any page. Storage nodes encode 32 MiB stripes continuously, and scan nodes need rows
without rebuilding pages.

## Losslessness

| Option | Outcome |
|---|---|
| Store a page raw whenever it does not round-trip | Rejected, unmeasured. One `NaN` would hide a page's rows from other readers and from the row reader |
| Form each tuple again while encoding, and compare | Rejected, unmeasured. It checks our conversions but not the Parquet library, so the file needs verifying anyway |
| Overflow for each value, then decode the finished file, and encode again with whole tuples for the pages that differ | Chosen |

The second pass never ran for the ledger or for the 22-column test table. Mutated pages reach it.
Bytes outside the header, line pointers and tuples go into a per-page residue, so there is no
separate "raw page" form: a corrupt page is a page without rows and with a large residue.

Dead tuples are ordinary rows, which keeps one code path. Dropped columns are kept because an
aborted `DROP COLUMN` brings them back.

## Codec and integer encoding

32 MiB of stock PostgreSQL's files: `payments` as loaded, and `loans` after 100,000 updates of
250,000 rows. Each rate is the slowest and fastest of five runs on a machine with a load average of
about 60 on 32 cores, so only large differences in rate mean anything. Sizes are exact.

| Codec, integers | `payments` size | `loans` size | `payments` encode, MB/s | `loans` encode, MB/s | `payments` to columns, MB/s |
|---|---|---|---|---|---|
| **zstd 1, delta** | 0.071 | 0.220 | 95–101 | 54–89 | 1,094–1,142 |
| zstd 3, delta | 0.071 | 0.229 | 81–106 | 59–77 | 1,115–1,208 |
| LZ4, delta | 0.072 | 0.344 | 111–115 | 90–102 | 863–1,276 |
| None, delta | 0.132 | 0.478 | 102–135 | 75–115 | 1,191–1,407 |
| zstd 1, plain | 0.194 | 0.223 | 91–93 | 76–88 | 391–587 |
| zstd 1, byte stream split | 0.078 | 0.213 | 94–108 | 93–103 | 929–1,027 |
| zstd 1, dictionary (the library's default) | 0.230 | 0.249 | 67–79 | 61–78 | 563–621 |
| Heap pages with `zstd -1` | 0.266 | 0.377 | | | |

Compression is a small part of the time, and zstd saves a third over LZ4 on text. Level 3 is larger
than level 1 on `loans`. Byte stream split is as good as delta, but for integers it is a recent
addition to Parquet. The hidden columns are 9% of the updated `loans` file and 1% of `payments`.

## Speed

The profile is flat: `memmove` has 13 to 17%, and no other function has more than 9%. Verification
is a quarter to a half of encoding.

| Change | Best run, `payments` and `loans` | Kept |
|---|---|---|
| Measure with mimalloc, as nodes run, instead of glibc | Pages: 233 to 695 and 184 to 577 MB/s. Encode: 122 to 190 and 81 to 159 MB/s. Not alternated, so load explains a part | Yes |
| A tuple builder with fixed-length copies instead of `form_tuple` | Pages: 695 to 792 and 577 to 538 MB/s | No |
| Also reserving column buffers | Encode: 190 to 188 and 159 to 159 MB/s | No |

The guess that calls to `memmove` for each attribute were the limit was wrong: without them, the
gain was within the noise, and it would have been a second copy of the tuple layout rules.

At 100 to 190 MB/s, imaging 5 GB costs 25 to 50 core-seconds, and stripes encode in parallel. That
is far below memory bandwidth. Not tried: conversion one column at a time, and avoiding the two zstd
contexts that the library creates for each column chunk (3 to 8% of the time).

## Malformed files

Of 20,000 files with one flipped bit and a recomputed checksum, 40 caused a panic, all inside the
`parquet` and `arrow-buffer` crates. Parquet's own page checksums would not help with the footer,
where 16 of them were. So one checksum covers the whole file and is verified first.

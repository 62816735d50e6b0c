# Bulk reads through storage nodes

**Problem.** `bench.bulk_operations` showed a parallel page scan at 2.1 to 3.1 times PostgreSQL's time, and a cold table
came in at 60 to 80 MB/s. `COPY` was already faster than PostgreSQL's (0.82), which writes the pages too.

All runs had 8 cores of a machine with a load average of 60 to 260, so CPU time is the better guide. The table has 315 MB.

## Each change

Builds alternated on one cluster. A cell lists the medians of separate starts. Each change acts on a different measure.

| Change | Measure | Before | After |
|---|---|---|---|
| Stop read-ahead at the end of a parallel scan's chunk | Storage CPU ms for a parallel scan | 523, 800, 731, 676 | 311, 297, 229, 319 |
| Reuse response buffers | Writer CPU ms for a serial scan | 631, 894, 574, 781 | 467, 503, 480, 490 |
| Announce later stripes | Cold read, MB/s | 80, 66, 60, 62 | 180, 88, 229, 249 |
| Vectorized CRC-32C (`crc-fast`) | Share of a scan's samples | 6.4% | 3.7% |
| Parallel chunks of up to 256 blocks instead of 32 | Parallel scan, ms | 291, 325 | 248, 309 |
| Batched requests and responses | Total CPU ms for a parallel scan, with a quarter of the pages in shared buffers | 1,262, 1,344, 1,168 | 912, 1,122, 910 |

- Read-ahead took a skip within its window for cached blocks. In a parallel scan those blocks belong to another
  process, so each process fetched nearly the whole table.
- The top symbol in the backend was the page fault handler: glibc returned each burst of 256 KiB responses to the kernel.
- The CRC change and the larger chunks are within the noise of the elapsed times.
- Prefetching in the second heap pass of `VACUUM` was not measured by itself. With it, a `VACUUM` of a quarter of the
  pages takes 0.93 to 1.22 times PostgreSQL's time.

| Median ratio to PostgreSQL | Before | Without batching | Final, two runs |
|---|---|---|---|
| First scan | 2.12 | 1.18 | 1.51, 1.45 |
| Second scan | 3.09 | 1.78 | 1.78, 1.69 |
| `CREATE INDEX` | 1.31 | 1.06 | 1.28, 0.99 |
| `VACUUM` | 1.40 | 1.04 | 1.36, 0.95 |

The second scan stays behind. PostgreSQL has written hint bits by then, and here each read looks up the transaction
status again. Setting them in storage was not tried: a page would no longer be a function of its own records alone.

## Chunks of a parallel scan

On an idle machine the two scans later took 2.4 and 3.8 times PostgreSQL's time, and the backends were idle for a third of it. PostgreSQL's ramp-down
cuts this table into about 600 chunks, and each began with a round trip. Two hooks now let the library choose about 100 chunks and prefetch each
from its start. That gave 1.58 and 1.68 instead of 2.04 and 2.89 on 8 cores. Two 32-core machines gave 1.29 and 2.03, and 1.85 and 2.56.

The backends' own CPU time is now the limit: about 450 ms, where PostgreSQL's three processes have 330. Two copies and a checksum are 15% of the samples, and hint bits about 12%.
A scan is slower still while storage nodes turn the new stripes into Parquet. Receiving directly into shared buffers was not tried.

## Wrong guesses

- Letting PostgreSQL's read stream announce a parallel scan's blocks looked exact. But its look-ahead is limited to the 32
  buffers of the scan's ring, which is one request. It was not built.
- `pg_prewarm` in `read` mode ran at 126 MB/s after the write mix, which suggested slow redo. A quarter of the samples were
  wake-ups: it also reads the pages that are in shared buffers, which read-ahead leaves out, one by one. The benchmark now scans.
- A first comparison of batching, with writes before each scan, showed no gain, because each run had more changes to redo.

## Short transactions beside a bulk transaction

The median ratio of their p99 values was 3.6 and 2.6 in two runs (PostgreSQL: 1.6 and 5.4), and 1.7 with half the rows and all files in memory
(PostgreSQL: 1.2). That points to the one disk, to which three log nodes each write the `COPY`. But the p99 without a bulk
transaction was already 10 to 50 ms, so this needs an idle machine. Nothing was changed for it.

## A disk cache on the writer

`experiments/page-reads` has a direct-mapped file that takes every page that the writer reads or evicts. The ledger had 1 GB or more, and
`shared_buffers` was 128 MB.

| Commits/s | No cache | The file in the kernel's page cache | The file with `O_DIRECT` |
|---|---|---|---|
| 8 cores, alternating; autovacuum ran in three of the four runs with a cache | 7,400; 7,700 | 14,200; 9,400 | 10,000; 6,000 |
| 32 cores, one run, before [ingest was fixed](storage-cache.md#two-regressions) | 24,600 | 48,000 | |

This cache was rejected, and [another](writer-disk-cache.md) was built later. It clearly wins only where memory holds it, and the same memory in `shared_buffers` gives 62,900 commits/s. On the
device it shows no consistent gain, and it would write at least 330 MB/s at 40,000 commits/s, where an eviction now writes nothing. Without it, the mix now reaches 38,800/s,
0.63 of its warm rate. Storage nodes were on the same machine. Measure again where a round trip takes much longer than a read of the local device.

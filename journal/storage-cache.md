# Serving pages from objects as stored

## Problem

A miss downloaded and expanded a whole 32 MiB stripe, and the cache held only uncompressed pages. With caches of half the
data, uniform keys ran at 600 commits/s instead of 30,000, at 38 ms of storage CPU each. The cache was emptied at each
start, and a second follower had none. [The benchmarks](component-benchmarks.md) have the full curve. Other times here are from a 32-vCPU machine
at a load average of 40 to 110, so only sizes and counts are exact.

## Roofline of a miss

| Tier | Work for one `loans` page | Floor (estimated) | Measured |
|---|---|---|---|
| Hydrated | One read and a CRC of 8 KiB | 2 µs from the kernel's cache, 80 µs from NVMe | Not by itself |
| As stored | 21 reads of 31 KB in all, zstd to about 60 KB, 55 tuples | 60 µs of zstd at 1 GB/s, plus 15 µs to form tuples | At first 220 µs without I/O |
| Object store | A 96 KB index, then the same ranges | Two round trips of 30 to 100 ms | Two rounds and under 1 MiB, in a test |

Much of that time went into the setup of the library's 26 column readers, into lookups of the file for each part, and into four columns that
only scans need. With a direct decoder and one lookup, 32 clients that read one stripe of a 400 MiB ledger through caches of half its size got 44,300 pages/s
instead of 25,500 on 8 cores, at 123 instead of 223 µs of storage CPU. Over seven stripes, it was 192 instead of 315 µs (one run each). zstd is now
40% of a decode. A read with `RWF_NOWAIT` tells whether the device is needed, and then all parts are announced to the kernel together. **No run had the
disk cache outside the kernel's memory**, so 21 reads for a page on a real device are unmeasured.

## The unit of a miss

Small row groups would give one contiguous read. But scan nodes map a row group to a segment, and Iceberg readers use these
files, so that was not built. Row groups stay and Parquet pages shrink. Parquet's own offset index has no checksums and does not
say which rows a heap page has, so the image has its own index, which the manifest vouches for.

`measure_image`, 32 MiB of `loans` with 10% updated and of `payments`. Rates are the best of five.

| Heap pages per Parquet page | Size, `loans` / `payments` | One page, µs | Bytes read, `loans` | To columns, MB/s |
|---|---|---|---|---|
| 8 | 0.241 / 0.089 | 248 / 64 | 17 KB | 375 / 1,346 |
| **16** | 0.227 / 0.080 | 220 / 60 | 31 KB | 498 / 1,557 |
| 32 | 0.219 / 0.076 | 318 / 115 | 58 KB | 690 / 1,018 |
| 128 | 0.212 / 0.072 | 869 / 272 | 223 KB | 568 / 1,642 |
| Up to 256 KiB for each column | 0.209 / 0.071 | 3,000 / 522 | 937 KB | 500 / 1,220 |

Sixteen costs 9 to 13% in size. The cost in decoding to columns is below this machine's noise, and scans of loaded tables
do not touch the files. The planned unit of a megabyte would have cost four times the CPU on nearly every uniform read.

## The cache

| Option | Outcome |
|---|---|
| `foyer` | Not built. Its documentation describes eviction by 16 MiB blocks and 4 KiB alignment of entries. Images are rewritten all the time, and we need live files that fit never to be evicted, and a capacity that follows the disk's free space |
| Write each missed page or range to disk | Not built. Uniform keys at 20,000 misses/s would write 160 MB/s at random (estimated) |
| Sparse copies of objects, filled by a plan | Chosen. The checksums already exist, so holes are the only index and nothing needs recovery. `quick_cache` does the tiers in memory |

Scan nodes share the file cache. Their temporary column files are still separate. A published list of hot ranges was not
built: where the stored files fit, a second follower needs none.

Writes start their own writeback, with 1 MiB in flight. Beside a burst of 3.6 GB, that cut the slowest sync from 500 to 13 ms,
with a p99 of 8.5 ms. The rest came with the deletions of 32 MiB files. Freeing 2 MiB at a time gave 5 to 6 ms, and a p99 of 1.5 to 3.5 ms.

## Hedging

A hedge after 200 ms started a second download, and was too late for a paused node. Requests now ask for cached copies first,
which costs two local round trips on a real miss, lets `hedge_delay` fall to 20 ms, and makes a cold node defer to a warm one.

## Two regressions

**Skewed keys fell to a third of their rate in the benchmark's third phase, and the cache was not the cause.** Sampling wait events showed 41 of
128 backends in `XactSLRU`. A page from storage has no hint bits, so each read looks up its transactions. PostgreSQL sizes that cache by
`shared_buffers`, here for 524,000 transactions, which the third phase had passed. Even its largest automatic size lasts only 14 minutes at 40,000
commits/s. `transaction_buffers` is now 64 MB. With this and the next change, the phase ran at 24,600 instead of 11,200 commits/s.

**Ingest fell behind under many reads.** Since shards share an ingest thread, it had locked a shard for each record, and waited each time for readers
that could be preempted. Reads then waited 50 ms for the log. These are single runs on a loaded machine, with 20 MB of shared buffers.

| Change | Commits/s before | After | Outcome |
|---|---|---|---|
| Reads take fork sizes from a copy, not from the locked system state | 11,200 | 8,700 | A wrong guess, although it lets slices be longer |
| Wake only the reads whose LSN is applied | 10,800 | 11,500 | Voluntary context switches fell from 9.9 to 5.6 for each commit |
| Stage 64 KiB of WAL, and lock each shard once | 15,100 | 25,600; 25,400 | Storage CPU fell from 396 to 208 and 225 µs for each commit |

jemalloc was not a cause: at 6,000 commits/s, storage took 194, 195 and 210 µs for each, and 200, 219 and 232 µs with mimalloc.
**Uniform keys with ample caches are still below the figure of release 0.1**, which was not run again beside them. That phase was also slower than the one
with a quarter of the cache, so hydration within its window or a busy host may explain it.

At the peak on 8 cores, nine tenths of a read's time were spent in the run queue. With `sched_autogroup`, a whole storage node has the weight of one backend.
Switching that off halved the read time and raised the rate from 8,300 to 9,300/s in one run. A second run met autovacuum and got 7,300/s.

## Small caches

A miss waits for the slowest of several requests, about 95 ms. So 128 clients reach at most 1,350 / m commits/s if a share m of them misses:
m = 0.05 already caps the rate at 27,000. At 0.1 times the data, uniform keys have m above 0.55 under any policy, which allows 2,400/s. We measured 970.
The cliff therefore lies where the stored files stop fitting. Images take 0.21 of the data, but under sustained updates the log files add to
them, a tenth of the cache is slack, and so small a ledger divides unevenly among four nodes.

| Option, on a loaded machine with `flush_interval = 8s` | Outcome |
|---|---|
| A node's own stripes always outrank standby copies, and new files evict those (`experiments/page-reads`) | Rejected. At 0.35, skewed keys had 0.08 and 0.11 misses for each commit instead of 0.03 and 0.01, and uniform keys 0.16 and 0.17 instead of 0.17 and 0.12 |
| `reimage_percent = 10` instead of 25 | At 0.5, 1 miss in 176,000 commits instead of 2,787 in 317,000, and no gain for uniform keys at 0.35 (one run each). Not the default, because it writes images 2.5 times as often |
| Download a miss's ranges without a thread for each, and capture no backtrace for it | Kept. Storage CPU at 0.1 fell from 4.3 to 3.2 ms for each commit, with no gain in rate |

## Node failures

- Each of restart, pause, addition and removal had a p99 of 0.1 to 1.7 s in one of two runs, and under 25 ms in the other.
  One cause was found afterwards by reading the code: a hedge could block for 1 s connecting to a paused node while the
  first follower's answer waited. That attempt is now short. The benchmark has not been repeated.

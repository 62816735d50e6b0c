# A disk cache on the writer

## Problem

With shared buffers at a sixteenth of the ledger, a commit reads 2.2 to 2.8 pages: the loan, its key's leaf, and a leaf of the payments' index.
The target is 80% of the all-cached rate, and 200 µs of storage CPU for a commit, with storage caches of a quarter of the data.

The figures in this section are CPU times for a commit, from single runs on a 32-vCPU machine at a load average of 50 to 80, with a ledger of 839 MB.

| Pages come from | Writer, µs | Storage, µs |
|---|---|---|
| Shared buffers | 281; 291 | 29; 30 |
| Storage, with caches of 0.8 times the data | 452; 569 | 365; 505 |
| Storage, with caches of a quarter | 440; 587 | 467; 552 |
| The writer's disk cache, on tmpfs | 349; 391 | 30; 77 |

Storage's profile was flat. Context switches had 16%, zstd about 10%, copies 9%, and no other function over 2.1%. So no
single change could halve it. On the writer, 80% of the rate leaves about 25 µs for a miss, and a request and its wake-up took 70 to 110.
And a quarter of the data does not hold the stored files at all: Parquet alone takes 0.23 of `loans`, so with uniform keys some reads wait
for the object store under any policy.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| How it fills | With each missed page, as in the [first attempt](bulk-reads.md#a-disk-cache-on-the-writer). 2 TB are 250 million pages, and a cold cluster serves a few thousand a second | Background threads fetch 32 MiB regions, which storage decodes in bulk |
| What it keeps when it is full | Single pages. Storage would still get reads of every stripe, and miss as often for each | Whole regions, so the writer and the storage nodes cache different stripes and their capacities add up |
| Where a checksum is | Beside the page. That takes 12 KiB of I/O for each, and a rolled-back file has valid checksums, so a read must also compare an LSN with the written-LSN table. Its million slots are shared, and at 60,000 write-outs a second each advances every 17 s. Almost every lookup in a large cache would fail | In shared memory, 4 bytes for each page. It identifies the version too |
| Synchronization | A lock for each bucket. A preempted holder stalls every reader, and the filler's threads cannot take PostgreSQL's locks | None. A write-out stores its checksum first, the filler reserves a page before it looks up its written LSN, and every other race ends in a mismatch |
| Hint bits | Storage sets them. It would look up each XID on each read, and scan nodes compare page bytes | The cached page is the evicted one, so it has them |

The cost is a cold cache after each start, and the writes that stock PostgreSQL makes too.

## Results

`bench.storage headroom` on an otherwise idle 32-vCPU machine, with the [optimized server](optimized-server.md). **Everything is scaled down:** the ledger grew from 1.0 to 1.5 GiB, shared buffers
had a sixteenth of its first size, and the storage caches a quarter of its current one. The writer had 10 vCPUs and the disk, and all other nodes had their files on tmpfs. 128 clients ran for 5 s after 6 s of warm-up.

| The writer's disk cache | Uniform keys, commits/s | Skewed keys, commits/s | Uniform: writer / storage µs for a commit |
|---|---|---|---|
| None, with all data in shared buffers | 55,800; 56,400 | 57,700; 58,800 | 150 / 30 |
| Holds all data, and the kernel caches its files | 47,100 | 47,900 | 185 / 33 |
| Holds all data, and its files are dropped from memory every 50 ms | 35,800 | 40,600 | 241 / 33 |
| Half of the data | 26,500 | 49,600 | 271 / 254 |
| None | 4,900 | 26,800 | 654 / 1,291 |

The first two rows alternated three times. The host was busy during the middle of that: even the clients' CPU time for a commit doubled, and the other runs gave
23,100 / 26,100 for the first row, and 19,800 / 19,500 and 41,500 / 22,400 for the second. So there is one undisturbed pair, with ratios of 0.84 and 0.81.

**At 2 TB the third row applies, and its 0.64 and 0.69 miss the target of 0.8.** A read from the device sleeps, which costs about 20 µs more than a copy. That row also omits the kernel's reclaim,
which ran on other cores. Direct I/O, and reading the heap and index pages of one statement together, were not tried.

## Direct I/O

On the same kind of virtual disk, on a loaded machine, a random 8 KiB transfer took this much of the caller's CPU time in three runs:

| µs | Through the kernel's cache | Direct |
|---|---|---|
| Read from the device | 40 to 44, and 2 to 5 to evict it | 31 to 45 |
| Write | 6 to 8, and 8 to 10 for its writeback | 35 to 41 |

80% of the all-cached rate leaves 37 µs for a commit's two or more reads and its writes. So neither way reaches it on this disk, and direct I/O was not built.

## A standby's cache

A cold writer has the last row's rate until it has fetched its cache again, which is over an hour for 2 TB at an assumed 500 MB/s.

| Option | Verdict |
|---|---|
| Fetch the regions again and again, and drop changed pages | Not built. About 100,000 pages change in a second, which is more than that bandwidth fetches |
| Run PostgreSQL in recovery | Not built. Stock redo loses page state, and a writer starts without recovery |
| Apply the log to the cached pages with storage's redo | Chosen |
| Pass the checksums to PostgreSQL in a file | Not built. They take 1 GB for 2 TB, and a file can be rolled back. Shared memory needs no copy |

`bench.storage failover` ran twice on an otherwise idle 32-vCPU machine, with a ledger of 1 GB, shared buffers of a sixteenth of it, and **all files on tmpfs**. The first commit came after 2.7 and 2.8 s, and 90% of 75,000 and 80,500 commits/s
after 5 s. There is no run without the standby's cache, and none on a disk. At this size, a cold cache would also fill within seconds.

## With the cache's files evicted from memory

`bench.storage headroom --loans 5000000 --seconds 5 --rounds 1 --writer-ratios 2 --evict-writer-files` ran once for each build on an idle 32-vCPU Intel Xeon. Cells are commits/s with skewed and uniform keys.

| Build | In shared buffers | From the disk cache |
|---|---|---|
| 40adfae, without LTO | 77,900; 89,900 | 28,200; 12,100 |
| 0d27e93 | 99,900; 104,400 | 27,000; 13,100 |

The rate from the disk cache did not change.

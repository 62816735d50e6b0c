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

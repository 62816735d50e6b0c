# Page reads on the writer

## Problem

Each read needs an LSN that covers the page's last change, each plan needs relation sizes, and hundreds of backends do
both at once. PostgreSQL also leaves sequential read-ahead to the kernel, which no longer sees the reads.

## Options

These were not compared by measurement. In a profile of the write mix with 128 MB of shared buffers, the whole extension,
including the network client and commit handling, took 7.5% of the server's CPU time.

| Need | Rejected | Chosen |
|---|---|---|
| Written LSN | The flush LSN: every read would wait for ingest. An LRU table with a floor: a lock on each read and write, and each eviction raises the floor for all other pages | An array of atomic maxima without keys. With 50,000 write-outs a second and 5 ms of ingest lag, about 250 of a million slots are ahead of storage |
| Sizes | A shared hash table under a lightweight lock: readers of one hot table write to one cache line | Buckets with sequence locks, so that a lookup writes nothing |
| Read-ahead | Patching each scan: PostgreSQL 17 gives no advice for sequential scans, and `VACUUM` does not use read streams | Detecting runs in the storage manager, which covers scans, vacuum and table copies |

## Measurements

The machine had a load average of 50 to 140 on 32 vCPUs throughout, which hides differences below a factor of two.

A random read took 0.04 to 0.06 ms at the median. The largest gap was in sequential reads: 1,052 MB/s after loading and
277 MB/s after the write mix. Storage decompressed and parsed a log file chunk once for each page of a request. Reading the
block range in one pass cut that step from 8.3 to 10.0 µs a page to 0.87 to 0.96 µs (`measure_log_file`, batches of 1 and 32,
three runs). **End to end, no gain was shown:** alternating old and new storage nodes, a 473 MB table took 1.9, 2.7 and 2.1 s
before and 2.3, 1.8 and 4.7 s after, with a quarter of the storage thread's samples in context switches. One storage thread still
serves all of a backend's requests to a node in order.

## What did not help

PostgreSQL flushes the WAL before it evicts a dirty buffer, which here is a quorum round trip that protects nothing. It was
11 to 27% of `VACUUM`'s wait samples. A one-line patch removed those waits, but they reappeared as waits for reads:
`VACUUM FREEZE` of 2 million rows took 0.75, 1.47 and 2.00 s without the patch and 1.54, 1.76 and 1.51 s with it. The patch was
dropped. It is worth another try where the log nodes are farther away than the storage nodes.

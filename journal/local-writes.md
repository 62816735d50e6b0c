# Writes to the writer's disk that nothing needs

## Problem

Commits stalled for up to a second soon after a bulk load. On one machine the log nodes share the writer's disk, and a sync waits for every earlier write to that device.

| Source | Before | Now |
|---|---|---|
| Local WAL | Written at an age of 25 s, on the assumption that the kernel writes it at 30 s. The test machines expire dirty data after 600 s | The age follows `vm.dirty_expire_centisecs` |
| The last gigabyte of a load's WAL | A checkpoint is spread over the next WAL, so those files stayed, and were written at the load's rate | An immediate checkpoint deletes them first |
| Checkpoints | Each wrote all dirty buffers of cached regions to the disk cache | They stay dirty until their eviction |

A checkpoint could also skip those buffers through a patch of `BufferSync`. Setting `BM_JUST_DIRTIED` from the storage manager needs none. Pages that are logged at write-out are still written by checkpoints,
because a free space map that is never evicted would otherwise be lost at a failover.

Immediate checkpoints at every WAL rate were rejected: each logs all dirty pages of the visibility and free space maps in one burst.

## Results

An otherwise idle 32-vCPU AMD EPYC machine ran all nodes on one disk, with 8 million loans, 36 million payments, `shared_buffers = 3GB`, and no link-time optimization of the Rust code. Right after the load, 192 clients offered
40,000 commits/s: for 40 s alone, for 35 s beside the analyst mix, and for 15 s beside updates of 5,000 loans each. A script around `bench.main_job` sampled each process's writes, the disk's counters and the wait events.
**Each row is one run,** in this order. The changes were not measured separately.

| Build | Dirty expiry | First 5 s: p50 / p99 ms | p99 ms: next 35 s | Beside scans | Beside updates | Updated rows/s | Pages written out to the disk cache |
|---|---|---|---|---|---|---|---|
| Before | 600 s | 232 / 385 | 7.6 | 9.5 | 111 | 110,000 | 545,230 |
| After | 600 s | 309 / 815 | 294 | 7.7 | 668 | 135,000 | 24,819 |
| And paused writeback | 600 s | 7 / 181 | 17 | 7.2 | 21 | 102,000 | 8,470 |
| Before | 30 s | 127 / 302 | 20 | 145 | 296 | 98,000 | 525,025 |
| After | 30 s | 180 / 346 | 6.2 | 8.6 | 81 | 105,000 | 10,499 |
| And paused writeback, with up to 2.2 vCPUs stolen | 30 s | 39 / 170 | 17 | 50 | 113 | 102,000 | 3,432 |

- **Checkpoints caused stalls at the default expiry.** They dirtied up to 60 MB/s of the disk cache. In the two periods of 5 s in which the kernel's dirty memory fell by 560 and 930 MB, the p99 was 86 and 254 ms.
  In the fifth run, no period between the first 5 s and the updates exceeded 12 ms.
- **The local WAL was a wrong guess for the stall after this load.** In the first 5 s of each run without paused writeback, the disk cache's filler wrote 216 to 235 MB/s, storage nodes 89 to 151 MB/s, and the disk 406 to 512 MB/s.
  On average 73 to 112 backends waited for the log, and 4 to 6 for pages. The stall ends with the filling, and **it remains**.
- The second and third runs also had slow commits from 5 to 25 s, which waited for the log while the disk wrote under 310 MB/s. That is unexplained.
- The log nodes write 150 MB/s for about 20 MB/s of WAL. That includes three copies, padding, and the zeroing of new segments before any is recycled.

## Paused writeback

[This variant](../experiments/commit-variants) keeps one write of 128 KiB in flight for each process, for half of the time, while the device counts over 1,000 flushes a second. It halved the filler's rate and the p99 of the first 5 s,
but nearly tripled the reads from storage nodes. Two runs, one of them disturbed, did not justify slowing every cache write, so it is not the default.

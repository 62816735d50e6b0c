# Latency while storage nodes fail

## Problem

Restarting, pausing, adding or removing a storage node raised the commit p99 to 0.1 to 1.7 s in one of two runs, and a restarted cluster had
30 to 46% of its throughput after 15 s. Nothing had run on more than 60 GB. The machines and the final figures are in
[benchmarks](component-benchmarks.md#a-large-ledger-on-separate-machines).

## Causes

| Cause | How it was found | Change |
|---|---|---|
| Each session blocked on connecting to a paused node, again after every penalty | Reading the code | Non-blocking handshakes. A node stays suspect until it responds |
| A restarted node held a read of a recent page for 250 ms, and the connection's later requests with it | Reading the code | It declines at once while the other follower is ahead |
| Hedges had no limit under overload | Comparing with the scan nodes' policy | The shared hedge budget and backoff |
| All shards flushed at the same moment | The slowest 10 s of two runs, at 170 and 110 ms, had or began the interval's burst of downloads | Staggered first periods |
| Hydration ran at the priority of reads | Reading the code | Nice 10 |

Shared health in PostgreSQL's memory was considered and not built. If sessions found a paused node one after another, behind each other's
locks, there would be a spike at the start of the pause. In three pauses the first 200 ms had a p99 of 28, 40 and 35 ms, so there is none.
Connecting on a thread would have been less code, but puts a thread in each backend.

Commit p99 in ms on 188 GB, in each 10 s of one run. The first three changes were measured together, as were the last two, and each
build also had a faster read path.

| Build | Undisturbed | Killed | Restarted | Paused | Resumed |
|---|---|---|---|---|---|
| Before, 3,500/s | 58, 51 | 170, 51 | 80, 89 | 106 | 90, 84 |
| The first three changes, 3,500/s | 73, 110 | 94, 57 | 58, 52 | 49 | 59, 56 |
| All five, 3,000/s | 45, 43 | 41, 76 | 44, 36 | 35 | 36, 46 |

## Restarting the cluster

Storage nodes were not the cause: they used at most 10 of 30 cores and downloaded nothing. The writer's prewarming was. It read all
917,504 listed pages, 7 GB, in 55 s, through the same saturated network as the transactions' reads. With uniform keys, nearly all of
those pages are evicted before their next use.

| The list has | Uniform keys: pages, share of the rate in seconds 15 to 20 | Skewed keys: the same, and the time to 90% |
|---|---|---|
| All pages | 917,504; about 57% | |
| Usage counts from 2 | 83,190; 99% | 245,439; 48%; 35 s |
| Usage counts from 4 (chosen) | | 34,306; 87%; 25 s |
| Nothing, after a restart of the writer only | | 74%; 45 s |

Each is one run. The last two rows are shares of the rate that the same run reached later, with other cache sizes. The limit for skewed keys is
the refill itself: the warm rate needs several GB of scattered pages, and the writer received about 130 MB/s. Buffers that survive
the restart on the writer's disk were not built.

The local benchmark also compared the restart with a peak from a minute earlier, and the peak falls by up to a third over that minute. That may explain
part of the earlier 30 to 46%.

## What 188 GB revealed

- Under steady writes, most storage nodes reported that they could not publish. A second follower's frozen layer waits for the
  owner's next flush, which is longer than the 10 s that counted as a stall. It now gets a `flush_interval` more.
- `flush --image` took over 5 minutes, so the command timed out while the nodes continued. That is unchanged.
- One log node fell 4 GiB behind during the load, and caught up afterwards.
- After a restart with a smaller `disk_cache_mib`, about 1.3 reads a commit missed. The likely cause is that files are evicted before the
  first plan exists. That is unchanged.
- A cold scan node on the S3 gateway's machine, together with refilling caches, made its requests time out, and transactions waited for over 100 s.
  That run was discarded. Scan loads do not yield to page misses at the object store.

## What remains

- The writer's network tunnel bounds every figure: at the peak, `SELECT 1` took 9 to 16 ms instead of 2, with storage nodes mostly idle.
  So the peak itself has a p99 above 50 ms, and faults were measured at half of it.
- One restart had a commit p99 of 171 ms, with five reads from the object store. Its cause is unknown.
- On 8 cores shared by all nodes, a pause did not improve. The machine is then 90% busy, and the second follower decodes Parquet where the
  first had hydrated pages. Whether that is the cause was not shown.

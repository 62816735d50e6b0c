# The main job for an hour

## Question

Does a cluster keep 40,000 commits a second, its scan latencies and right answers for an hour on 300 million rows, through a 20-minute
snapshot, an update of every loan and the loss of each kind of node? What grows meanwhile? Runs of two minutes on 25 million rows cannot show that.

The run needs 32 cores that do nothing else. Separate machines were no option: the available ones have 8 cores, and their writer
[peaks near 13,000 commits a second](component-benchmarks.md#the-analyst-mix).

## Fitting it on one machine

The machine has 32 vCPUs, 62 GiB of memory, and two file systems with 23 and 8 GiB free. Storage nodes upload about 20 MB/s at this rate,
so the default retention would take 80 GB. A reader's snapshot keeps every upload after its LSN, whatever the retention: 25 GiB in 20 minutes.

| Attempt | Result |
|---|---|
| Load with every node on the disk | The disk wrote 400 MB/s. The log nodes missed their pings for 5 s, and the load failed with "no majority of log nodes is reachable" |
| Load with the logs and caches in tmpfs, and move the logs to the disk afterwards | 301 s. Kept |
| Start right after the load | The bucket had 15 GiB, half of it log files. `flush --image` left 8 GiB. Kept |
| Storage caches of 3,000 MiB on the logs' disk | The disk wrote 240 to 300 MB/s, and three of seven intervals of 30 s had a commit p99 of 1.0 to 1.3 s at 4 to 7% of steal time |
| The caches in tmpfs | 120 MB/s, and 5 to 9 ms at 2 to 6%. Kept |
| A bucket of 34 GiB at the end of the snapshot | A script moved older objects to the second file system and to tmpfs, behind symbolic links. The test store serves those, but does not list them |
| DuckDB's copy beside the scan nodes | 5.7 GiB of memory remained. The benchmark now ends the scan nodes first |

Reading the benchmark for this also showed that it ignored a changed answer of the long snapshot, and printed nothing before its end.

## The rehearsal

Commit 40adfae ran for 31 minutes at 9.8 queries a second, with the 20-minute snapshot and all five events. None of 18,250 queries failed, and 964
reconciliations and 49 sampled answers were right. The host took 2 to 53% of the application's CPU time, and the commit p99 followed that:

| Steal time in 30 s, without an event or an earlier backlog | Commits/s | Commit p99 |
|---|---|---|
| Under 3% | 40,000 | 4 to 8 ms |
| 4 to 10% | 40,000 | 9 to 200 ms |
| 25% and more | 11,000 to 34,000 | A growing backlog |

A latency counts from the scheduled start, so one slow minute also spoils those in which the clients catch up.

| Selective template | p50, ms | Cause |
|---|---|---|
| `payoff_quote`, `payment_history` | 269, 250 | Index pages come from the object store, because the storage caches are smaller than the data. With them cached, 12 of 17 ms went to the partition that is being written |
| `held_out_hourly_cash_reconciliation` | 171 | `CAST(paid_at AS date) = ...` pruned nothing, and scanned 318 million rows |
| `large_payments` | 138 | It takes 3 ms when repeated, so probably its columns were evicted, and the file cache of 256 MiB lacked them |

A second rehearsal, of dafb1d5 for nine minutes on a quieter host, had scan file caches of 1,536 MiB. `large_payments` fell to 23 ms. The commit p99 was 3.1 ms before
the scans, 4.5 to 7.2 ms beside them in intervals without a failover or over 4% of steal time, and 68 ms during the update of every loan, which took 166 s.

## The hour

[The manual](../docs/benchmarks.md#one-hour) has the figures of 0d27e93. dafb1d5 had loaded its data.

| Choice | Reason |
|---|---|
| Each loss twice | The last event then starts at minute 54 of the scans instead of 50. The checked snapshot follows it, and four more minutes of its uploads might not have fitted |
| 9,216 MiB of table memory | With 10,240, only 7.5 GiB remained during the update of every loan |
| 100 analysts | The rehearsals' rate. The selective limit was missed at that rate already, so no search for the highest one was made |

Pruning through the cast cut `held_out_hourly_cash_reconciliation` from 96 ms in the second rehearsal to 16. The first minute of scans still had a p99 of 1.4 to 3.5 s: a scan node
had 1.3 GiB before it, and 10.2 after. The cluster had never been scanned, so there was no list of columns to warm.

Unexplained:

- The second failover. Prewarming 769,361 pages took 22 s, with the writer's disk cache off and 13% of steal time. The first one, at 0.1%, recovered within its 31 s.
- The start had a backlog of 20 s, at 12% of steal time. The last two rehearsals had none, at under 2%.
- The selective p99 is 193 ms even without the two lookups and the minutes with events. Table memory was full, and no profile was taken.
- The join p99 of a minute rose from about 1.2 to 2.5 s, while the payments grew by 40%.
- The bucket's growth without a snapshot. Log files are the suspect, since they may reach half of a shard's size. The hour does not show their bound, but [a smaller run](bug-bucket-growth.md) does.

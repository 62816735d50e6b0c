# Where the main job's time goes

## Method

    PYTHONPATH=. build/venv/bin/python experiments/time-breakdown/main_job.py --data-dir DIR --check none --events \
        --snapshot-fraction 0 --interval 30 --control-seconds 30 --warm-up-seconds 10 --clients 100 --seconds 120

The second run has `--clients 300 --seconds 90`. Each ran once, on the release build of a8e89067, after a minute of scans that warmed the caches.

**This is not the full size.** No separate machines were available, so one 32-vCPU AMD EPYC machine with 125 GiB held 20 million loans and 300 million payments, not 2 TB.
The two scan nodes and the reader shared 10 vCPUs, where the target has 64. The other 22 took 40,000 commits a second. The log was on the disk, and the bucket and the caches in tmpfs.
The cluster had `--retention=10s`, `lakeshared.disk_cache_size=0`, `storage.disk_cache_mib=6000`, `scan.table_memory_mib=14000`, `scan.file_cache_mib=3000` and `scan.column_cache_mib=256`.
The aggregate cache was off. No query failed, and all 183 checks of freshness and reconciliation passed.

| Column | How it was counted |
|---|---|
| Limit | The bytes of columns that `EXPLAIN ANALYZE` reports for each template, divided by the scan cores' measured 97 and 106 GB/s. It ignores hashing and sorting, so it is far too low for joins and windows. For a commit, one `fdatasync` |
| Alone | The same templates, each with one set of parameters, after all other load had stopped |
| Computing, run queue | The reader backend's `schedstat` around each query |
| Sending, pages | The backend's state and wait event, sampled up to 50 times a second. "Sending" is any time in which it was not active |
| Scan nodes | The rest, less the measured wait for freshness. The two methods overlap by a few percent |

Limit, alone and the shares are means over the fastest 90%. Times are in ms.

## The table

| Offered | Requests | Limit | Alone | p50 | p90 | p99 | Last | Reader computing | Run queue | Sending | Pages | Freshness | Scan nodes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 100 analysts: 10.2 queries/s, 4 to 5.5 scan cores | 364 selective | 2.3 | 11 | 23 | 40 | 109 | 130 | 30% | 4% | 17% | 3% | 11% | 35% |
| | 522 aggregates | 3.3 | 24 | 51 | 133 | 318 | 348 | 9% | 1% | 7% | 0% | 5% | 78% |
| | 189 joins | 3.2 | 85 | 235 | 537 | 795 | 847 | 4% | 1% | 1% | 1% | 1% | 92% |
| | 123 windows | 2.4 | 74 | 174 | 519 | 931 | 1,317 | 4% | 1% | 2% | 0% | 1% | 92% |
| 300 analysts: 21 to 24 queries/s, up to 9.0 scan cores | 662 selective | 2.2 | 12 | 38 | 85 | 553 | 1,030 | 19% | 6% | 11% | 3% | 13% | 48% |
| | 961 aggregates | 3.6 | 24 | 198 | 1,118 | 5,169 | 11,954 | 2% | 1% | 2% | 0% | 4% | 91% |
| | 322 joins | 3.2 | 92 | 4,210 | 23,728 | 64,449 | 69,028 | 0% | 0% | 0% | 0% | 0% | 100% |
| | 227 windows | 2.3 | 82 | 3,125 | 17,844 | 59,189 | 61,864 | 0% | 0% | 0% | 0% | 0% | 100% |
| | Commits before the scans | 0.18 | | 3.7 | 13 | 72 | 107 | | | | | | |
| | Commits beside them | 0.18 | | 4.2 | 54 | 203 | 339 | | | | | | |

A commit's latency counts from its scheduled start. Beside 300 analysts, the writer's active backends waited for the log in 77% of the samples, for their client in 19%, and computed in 3%.
The first run's commit latencies are invalid: the host took 12% of the CPU time in its first 30 s, and that backlog of up to 7.5 s lasted through the run. Steal time was under 4% during its scans,
and under 0.3% throughout the second run.

## Why the last ones were last

| Requests | Cause |
|---|---|
| Joins and windows with 300 analysts | **Waiting for others.** The scan cores were saturated, so the clients got 21 to 24 of their 30 queries a second, and [cheap queries go first](query-scheduling.md). The slowest 1% of joins take 47 ms alone, and took 66 s. The join p99 grew in every interval, from 4 s to 69 s, so a longer run would be worse |
| Aggregates with 100 analysts | **More work, and sharing.** The slowest 1% read 1,453 MB instead of 323, and take 56 ms alone, but took 332 ms |
| Selective queries | **Not explained.** `large_payments` and `held_out_hourly_cash_reconciliation` made up the slowest 1%. They read 6 to 21 MB and take 11 to 16 ms alone, but took 116 and 701 ms, of which the reader and freshness explain a tenth or less |
| Commits | **The queue before the 192 clients.** Only 46 of 68,517 sampled statements were older than 10 ms. Each client has 4.8 ms for a commit at this rate, against a median of 4.2, so a short stall leaves a backlog |

In both runs the script read the idle time of the wrong cores, so those figures are omitted. A third run of 50 s with 100 analysts had that corrected. The scan cores were 92 to 95% busy
during each class's slowest 1%, against 56% during the fastest 90% of selective queries and 73 to 85% for the other classes. So the last ones probably ran beside large queries.

## What stands in the way

No class is within twice its limit, even alone. Nothing was optimized after this run.

- **Scans are bound by CPU time on scan nodes.** At 10 queries a second they used about 0.46 core-seconds a query, including the ingest, which takes 1.4 to 1.7 cores without any query. Loopback carried about 220 MB/s in total.
- **Commits wait for the log, but not for its disk.** A sync takes 0.18 ms, and each log node wrote 27 MB/s. The writer used 11.5 cores, and its threads also spent 19 s of each second in run queues. That points to scheduling among the backends on 22 vCPUs, which no experiment has confirmed.

Not measured: how the time within a scan node divides, and when each of the two finished its part of a query.

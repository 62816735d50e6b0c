# Commit latency and wake-ups

## Problem

Against stock PostgreSQL in huge pages, the peak rate was 0.8 times and one client's latency 1.9 times (0.81 against 0.43 ms).
The targets are 1.2 and 1.5 times.

## Roofline

A lone commit woke an idle vCPU six times in a row: the streamer, a log node, that node after its write and after its flush, the
streamer again and the backend. Stock PostgreSQL has two of these. With none, a commit would cost stock's time plus two loopback
messages and the wait for a second node's write and flush on the shared disk.

At the peak, a commit takes 340 µs of CPU: backend 207, pgbench 58, log nodes 31, storage 18, scan nodes 13 and streamer 12. That
allows 94,000/s on 32 vCPUs. In a backend's profile, on a loaded machine, the extension had 3.6% of the samples and the futex
14%. So 1.2 times the peer's 62,000 to 70,000/s needs the machine 80 to 90% busy, and it is 62 to 72% busy.

## Variants

They were [switched](../experiments/commit-variants) every 0.45 s in random order within one pgbench run, four times each, on an
otherwise idle 32-vCPU machine with 5 million loans. Cells are medians. Variants that should not differ show a noise of about
0.1 ms and 5%.

| Variant | One client, p50 ms | 128 clients, /s | 256 clients, /s | Kept |
|---|---|---|---|---|
| No polling | 0.81 | 59,000 | 64,900 | |
| The streamer polls | 0.65 | 55,100 | 63,100 | Yes |
| And the log nodes | 0.57 | 61,100 | 68,500 | Yes |
| And up to four backends (the base of the rows below) | 0.68 | 60,100 | 70,600 | No |
| Pollers yield between checks | 0.58 | 58,800 | 67,100 | Yes |
| A polled asynchronous write, then `fdatasync` | 0.59 | 43,800 | 56,500 | No |
| One polled write with `RWF_DSYNC`, yielding | 0.54 | 60,300 | 69,500 | Yes |
| The third log node gets WAL every 2 ms | 0.58 | 58,500 | 67,500 | No |
| The last two together | 0.46 | 60,200 | 70,300 | No |
| A batch every 40 or 200 µs | 0.65; 0.71 | 60,400; 59,800 | 70,700; 70,700 | No |
| The streamer wakes 16 backends itself | 0.66 | 58,300 | 71,400 | No |
| A futex wait without a timeout | 0.63 | 57,600 | 71,600 | No |
| Every backend polls | 0.70 | 25,900 | 28,600 | No |

Delaying the third node gave the best latency, but it relieves a disk that only a local cluster shares. With separate disks,
a commit would wait for the slower of two nodes instead of the median of three.

Polling was off by default because it wasted cores. It now starts only when two batches are less than 1 ms apart, and stops for 20
times as long as the thread was preempted. It still costs much at low rates: one client without think time took 1.7 ms of
CPU a commit in the streamer and log nodes, before the polled write. At the peak the two take 43 µs, against 48 µs in earlier runs.

The result is 1.3 times stock's latency and 0.90 times its rate. The rate is within the noise of no polling, so the gain from
0.8 is not attributable to these changes.

## Scheduling

| Variant, by the same method | 128 clients, /s | p50 and p99 at 40,000/s, ms |
|---|---|---|
| None | 63,600 | 1.28, 3.9 |
| Nice -15 for the streamer and log nodes | 60,200 | 1.28, 4.1 |
| Own cores for their four commit threads | 65,400 | 1.22, 5.2 |
| `SCHED_BATCH` for backends | 72,500 | 1.14, 3.4 |
| Own cores and `SCHED_BATCH` | 74,700 | 1.13, 3.6 |

Woken backends that preempt their waker are the largest remaining loss. `SCHED_BATCH` is not the default, for the reasons in
[commit-throughput.md](commit-throughput.md): stock PostgreSQL gains 10% from it too, and its effect beside busy processes is unmeasured.

## CPU time by role

In a [later comparison](component-benchmarks.md#commits), the writer took as much CPU time for a commit as stock PostgreSQL, and storage and scan nodes were
a tenth of the total. jemalloc's own functions had 0.5% of a profile's samples; it was not compared with mimalloc here.

A backend's profile is flat, with 4% in the extension, so two general changes were tried. Both are settings, and off by default.

| Backend CPU µs a commit | Neither | Code in huge pages | Heap in huge pages | Both (`private_huge_pages`) |
|---|---|---|---|---|
| Eight stock servers at once on a loaded machine, mean of six | 210 | 198 | 202 | 190 |

| 8 vCPUs | Neither | `batch_scheduling` | `private_huge_pages` | Both |
|---|---|---|---|---|
| Commits/s of 48 clients, median of nine alternating runs, which varied by 20% | 15,000 | 16,100 | 15,400 | 15,400 |
| Backend CPU µs a commit | 212 | 189 | 198 | 191 |
| p50 in ms at 1,500/s beside 0, 4 and 8 busy processes | 1.7; 1.5; 4.0 | 1.6; 1.4; 6.9 | | |

On 32 vCPUs, both together cut a backend's time from 200 to 176 µs, and raised the ratio from 1.01 to 1.07. The peer had neither, and would gain too.
A commit passes through the streamer and two log nodes, which share one disk here, and a vCPU
that the host takes from the streamer stops every commit. With 17 to 24% stolen, the rate fell to 0.5 to 0.7 times stock's.

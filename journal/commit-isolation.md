# Why scans raised the commit p99

## Problem

300 scan clients on separate vCPUs raised the p99 of commits from 4 ms to 84 and 929 ms, and to 23 ms with all caches on tmpfs.

## Method

The benchmark had faults of its own. Each phase started new backends and 300 connections, the scan clients' driver ran on the
application's cores, and pgbench's logs and the test object store used the log nodes' disk. It now keeps one pgbench and all
connections, and reads the kernel's counters of run-queue and disk time for each phase.

`/proc/interrupts` showed that the disk's one interrupt goes to the last vCPU, which the benchmarks gave to scans. A flush
is issued by a kernel worker, which then queues behind scan threads. Two control phases test this: scans that include that vCPU, and
processes on the scan cores that read memory and never contact the cluster.

All runs offered 40,000 commits/s from 192 clients on 23 vCPUs, with scans on 8, in phases of 7 s.

| Run | Phase | p50, ms | p99 of each phase, ms | Mean run-queue µs: backends, streamer, block layer |
|---|---|---|---|---|
| 15 million loans, all but the log on tmpfs, 4 to 6% stolen | No scans | 2.70 | 17; 7.9; 17 | 66, 157, 0 |
| | Scans | 3.63 | 20; 192; 23 | 99, 160, 1 |
| | Scans on the interrupt's vCPU | 4.80 | 80; 211; 41 | 113, 167, 18 |
| 20 million loans, own cores for the commit threads, under 1% stolen | No scans | 2.02 | 26; 8.7 | 88, 20, 1 |
| | Scans | 2.37 | 9.6; 19 | 102, 28, 1 |
| | Scans on the interrupt's vCPU | 2.93 | 11; 43 | 112, 29, 5 |
| | Unrelated load | 2.60 | 11; 20 | 111, 31, 1 |

A third run, without own cores and in phases of 12 s, had a p99 of 15 and 4.8 ms without scans, and 8.9 and 71 ms with them.

## Findings

- Sharing the interrupt's vCPU raised the p50 by a quarter to a third, and roughly doubled or tripled the p99.
- Unrelated load slowed commits at least as much as scans did. A commit's CPU time and the disk's times stayed the same, while the
  wait in run queues grew. So the rest comes from the shared kernel or host, not from the scans' requests. A likely mechanism is that Linux
  searches fewer CPUs for an idle one as their shared cache domain gets busier. That was not verified.
- The streamer waited over 100 µs for a CPU each time it was scheduled. Its own core cut that to 20 to 30 µs.
- The p99 varied threefold between equal phases, so **a bound of 10% is not shown**. Ten-minute phases were not run.

## The writer's local WAL

Nothing syncs it, so the kernel would write 80 MB of it at once every 5 s. A thread now writes it in pieces of 128 KiB when
it is 25 s old. Files that a bulk load deletes sooner are never written. All runs above had this change; its own gain is unmeasured.

## What the slowest commits coincide with

`bench.commits stalls` correlates the commits above the p99 in each 100 ms with every thread's CPU time, the wait events and the disk's counters.
In five runs on 8 vCPUs, **the host's stolen time had a correlation of 0.52 to 0.71.** Ingest threads followed, probably because they catch up after a
stall. Flushes, imaging, checkpoints and vacuum were not among the strongest. Two sources in the log were: zeroing new segments (up to 0.28),
and deleting many at once on a file system that discards (0.34).

| Synced 8 KiB writes every 0.3 ms, beside | p99 of four alternating runs, ms |
|---|---|
| Nothing | 3.6; 2.0; 0.8; 1.9 |
| Three processes that each zero 16 MiB a second | 5.0; 4.1; 4.3; 3.0 |
| The same in 128 KiB steps with pauses (chosen) | 3.2; 1.2; 3.2; 2.0 |
| The deletion of 512 MiB | 6.4; 7.1; 13.0; 10.1 |
| The same by truncating 1 MiB at a time, with pauses (chosen, also for the writer's WAL) | 1.9; 0.8; 2.1; 1.4 |

A whole cluster at 16 MB/s of WAL showed no gain: p99 of 6.4 and 5.7 ms before, and 10.9 and 8.0 ms after, in runs whose worst intervals had more stolen time, and with
a change to scan node ingest.

## Pinning, and longer phases

Variants were switched every 0.6 s at 40,000 commits/s, five times each, with 5 million loans and all but the log on tmpfs. The load was
eight processes that read memory on their own vCPUs. Cells are the medians of p50 and p99 in ms.

| Variant | Without the load | With it |
|---|---|---|
| None | 1.50, 4.2 | 1.76, 8.0 |
| `SCHED_BATCH` for backends | 1.48, 4.3 | 2.14, 11.0 |
| And own cores for the commit threads | 1.26, 4.3 | 2.37, 10.8 |
| And each backend pinned to one vCPU | 1.22, 4.5 | 1.30, 4.3 |
| And pgbench and the other nodes confined to six vCPUs | 1.16, 4.4 | 2.02, 7.5 |

A pinned backend skips the kernel's search for an idle CPU, so this supports the guess above, and `--dedicate-cores` now pins them.
In [phases of 30 s](component-benchmarks.md#commits), pinned but without `SCHED_BATCH`, the target was clearly missed. While the host took 5 to 6% of the
CPU time, the application's 23 vCPUs fell seconds behind, and the backlog lasted into the next phase.

With `SCHED_BATCH`, private huge pages, only the log on the disk and a quiet host, scans raised the p99 by 16% (23% between the phases' medians).
A backend then took 186 instead of 169 µs of CPU time for the same work, and waited 168 instead of 140 µs for its CPU. That points to shared caches,
memory bandwidth or hardware threads, which a guest cannot separate. This run had no phases with unrelated load.

Exclusive cpusets would give each side its own scheduling domain. They need root and change the whole machine, and were not tried.

## Bulk transactions

A `COPY` raised the p99 about sixfold on 8 vCPUs, also with storage and scan nodes on their own cores and on tmpfs. No disk request took over 11 ms,
but commits waited 40 ms for the log. A bulk transaction could be 8 MiB ahead of it, and every commit waits for all earlier WAL.

A smaller window would tie the speed of bulk loads to the round trip. So their rate is limited instead, and only while others commit often.

| `lakeshared.bulk_wal_rate` | Median ratio of the p99 | With zeroing in steps | Seconds for 1 million rows |
|---|---|---|---|
| None | 5.8 | 4.4 | 1.2 to 1.9 |
| 64 MB | 5.0 | | 1.9 |
| 32 MB | 2.8 | 2.0 | 3.6 |
| 16 MB (chosen) | 0.9 | 1.7 | 7.1 |

The rates alternated four to six times at 2,500 commits/s, and each column had its own machine. On 32 vCPUs the default gave 1.54, and stock PostgreSQL 7.0.
A controller that follows the commit latency was not built: with the host's noise as its input, it could not have been tuned.

A delayed transaction keeps its locks, so the limit is lifted while any session has waited 50 ms for a lock. All figures here predate that rule.

## Controls without memory traffic

A later run had the [optimized server](optimized-server.md), 10 million loans, only the log on the disk, no pinning of backends and under 0.3% stolen. It had 40,000 commits/s, and three phases of 6 s for each load on the 8 scan vCPUs.

| Load | p99 of each phase, ms | Backend CPU µs | Backends' mean µs in the run queue |
|---|---|---|---|
| None | 3.6; 5.2; 3.7 | 191 | 31 |
| The ledger's repeated scans, 29 a second | 4.0; 3.1; 3.8 | 188 | 36 |
| Empty loops | 4.1; 3.8; 3.6 | 177 | 54 |
| Processes that read memory | 4.6; 5.8; 3.3 | 174 | 56 |

The rise did not occur, but these scans repeat, so the aggregate cache can have left their cores mostly idle. Empty loops lengthen the run-queue wait as much as memory traffic does, and
neither makes a commit take more CPU time. That points to the kernel's placement of woken processes, not to caches or memory bandwidth. It does not prove that this caused the earlier rise.

## Where slow commits wait

[Timers](../experiments/commit-variants) attributed each commit of over 3.5 ms to its longest stage, under the main job's load on an otherwise idle 32-vCPU machine. Variants were switched every 0.8 s, four times
each, in six runs. Without a variant or stolen time, **72 to 97% of the slow commits waited for the log**, and the log nodes' syncs of over 1.5 ms rose and fell with them.
The streamer spent under 1% of its time in long waits for WAL insertions, `ProcArrayLock` or wake-ups.

| Variant | Median p99 of the windows, ms: alone, three runs | Beside scans, three runs |
|---|---|---|
| None | 6.2; 3.8; 10.4 | 6.4; 11.6; 4.5 |
| The sessions of storage nodes and the store at nice 19 | 3.8; 4.6; 4.0 | 4.5; 5.6; 5.3 |
| Own cores for the streamer and the log threads | 6.9; 3.9; 4.7 | 4.9; 4.7; 5.7 |
| `SCHED_BATCH` for backends | 5.8; 3.7; 4.7 | 6.0; 9.3; 7.2 |
| No polling, and slices of 100 µs for those threads | 4.1; 4.0; 4.4 | 6.4; 6.0; 6.2 |
| Polling without a yield (a wrong guess) | 7.3; 5.3; 6.3 | 6.3; 5.7; 6.5 |
| And those threads at nice -15 | 7.1; 6.2; 9.6 | 7.8; 6.8; 11.0 |

With only the log on the disk, scans on other vCPUs doubled the time in run queues: from 96 to 211 ms a second for the streamer, from 241 to 477 for the log threads, and from 71 to 124 µs a commit for
backends. A backend's CPU time rose by 6%. In the worst twelfth of the intervals beside scans, storage used 2.7 to 4.5 cores instead of 1.6.

Storage's nice 10 had no effect on other nodes, because each session is its own scheduling group. Lowering the whole group would starve page reads. In a microbenchmark, a thread woke up on the CPU of a busy one in another session:

| The busy thread | p99 of the wake-up, µs |
|---|---|
| At nice 10 | 3,600 |
| With a slice of 100 µs, or under `SCHED_IDLE` | 3,680; 3,740, because only the 4 ms tick ends a slice |
| Yields every 250 µs | 890 |
| Yields, with a slice of 200 µs (chosen; it kept its CPU time) | 450 |

The local store also writes an object in pieces now. Both changes and batch scheduling were then measured together, not separately, with `bench.main_job` shortened to 30 s of scans and all nodes on one disk:

| Commit p99 of three alternating runs, ms | 10 to 25 s after the load | Beside scans | Afterwards |
|---|---|---|---|
| 81ef437 | 364; 5.9; 7.3 | 50.8; 59.2; 7.8 | 93; 14.6; 7.3 |
| 9ec16bb | 145; 499; 344 | 9.8; 12.1; 8.2 | 5.6; 6.2; 6.0 |

The host withheld more CPU time in the first two old runs (8 and 6 s, against 2 s), so the gain is uncertain. **Scans still raise the p99 by 36 to 93%.**

**The stall after a load remains, and may have become more frequent.** In the one timed run that had it, syncs were slow while no CPU time was stolen and the disk wrote 294 MB/s. Its time matches the writeback of the
load's local WAL, which starts at an age of 25 s and runs at the load's rate. That is unproven. An immediate checkpoint when the WAL rate falls would delete those files first, and was not tried.

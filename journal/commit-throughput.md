# Commit throughput

## Problem

The goal is 1.2 times stock PostgreSQL on its local disk. On an otherwise idle 32-vCPU machine, the first working version
reached 1.04, 0.85 and 0.96 times (35,800, 21,500 and 28,800 commits/s; the last pair with 256 clients), and could not hold
40,000/s. Two thirds of the backends waited for the log, and 45% of the CPU was idle.

## Roofline

| Resource | Cost | Limit |
|---|---|---|
| CPU, with clients and all nodes on the machine | 350 µs a commit: backend 212, pgbench 54, log nodes 33, storage 22, streamer 15, scan 13 | 91,000/s on 32 cores |
| The streamer's one thread | 7 to 11 µs a commit, mostly system calls that wake another CPU | 90,000/s or more; it falls as batches grow |
| Write and `fdatasync` | 160 µs alone; 260 µs with three writers on this one disk; 430 µs under load | A commit waits for 1.5 syncs |
| Closed loop of 128 clients | 0.35 ms in the backend, 0.65 ms in pgbench and its queue, 1.1 ms in the log | 61,000/s |

So 128 clients measure latency, not capacity, and each avoided sleep counts. 256 clients reach 70,000/s.

## Method

The host took 0 to 22% of the CPU time from one second to the next, which moved the rate by a factor of two. The variants were
therefore switched through shared memory every 0.7 s within one pgbench run, four to six times each. Differences below 8% are
still within the noise. Unless stated, runs had 128 clients.

| Change | Before | After | Kept |
|---|---|---|---|
| Shared buffers in huge pages (separate runs, with 12% and 4% stolen) | 33,100/s | 38,100/s | Yes |
| The rest of shared memory too, with `busy_poll` (separate machines) | 49,100/s; 44,000/s with 256 clients | 53,800/s; 69,600/s | Yes |
| Spinning 10 µs on lightweight locks | 44,300/s; 45,100/s with 256 clients | 49,700/s; 50,600/s | Yes |
| The same for 2 µs, for 40 µs, or only in the streamer | 44,300/s | 43,900/s, 47,800/s, 43,200/s | No |
| A batch every 100 µs instead of two in flight | 45,600/s, p50 2.53 ms | 45,800/s, p50 2.44 ms | Yes, for distant log nodes |
| Every 40 or 250 µs, or one in flight | 45,800/s | 44,200/s, 43,700/s, 45,400/s | No |
| Direct I/O on log nodes | 44,200/s, sync 535 µs | 45,800/s, sync 478 µs | Yes |
| Reusing trimmed segments | 37,200/s, sync 589 µs | 37,600/s, sync 543 µs | Yes: half the bytes written |
| Waking 4 backends, which wake the rest in a tree, instead of 8 | 44,000/s, 31% of the streamer's time | 44,300/s, 18% | Yes |
| [Filtered subscriptions](wal-filtering.md) | Scan nodes 24 µs a commit | 15 µs | Yes |
| `log.busy_poll` in the streamer, then also in log nodes | 45,800/s; one client 0.83 ms | 46,500/s, 48,700/s; 0.73 ms, 0.64 ms | Off by default |
| `SCHED_BATCH` for backends | 45,900/s | 49,600/s | No |
| Own cores for the streamer and the log threads | 45,900/s | 50,400/s | Left to the operator |
| `SCHED_FIFO`, or a 100 µs slice, for those threads | 45,900/s | 46,300/s with a worse p99, 45,300/s | No |
| One core for each backend | 45,900/s | 48,400/s | No |

`SCHED_BATCH` and pinning gave stock PostgreSQL 10 and 17%, so they are properties of this kernel's scheduler and not of the
design. `SCHED_BATCH` would also make a commit wait behind any busy process on a shared machine.

## The page faults

Timers in the streamer showed it blocked in `WaitXLogInsertionsToFinish` for 20% of its time with 128 clients and 43% with 256.
An insertion takes under a microsecond, so that made no sense until a profile showed 4% of all CPU time in page faults *after*
the shared buffers were in huge pages. The WAL buffers were not. Each backend maps their 16,384 small pages one write fault at a
time, while it holds an insertion lock, and the streamer cannot send past it.

Shared anonymous memory gets no transparent huge pages by default, and a reserved pool needs root. `MADV_COLLAPSE` works without
either if the mapping is aligned, which took a small patch. In a test, a new process touched 256 MB with 145 faults instead of
4,113. Buffers are collapsed as they come into use, so a small database stays small.

The final ratio on 20 million loans was 1.25, 1.19 and 1.80. But with its memory collapsed in the same way, stock PostgreSQL rose
from about 50,000 to 62,900 commits/s, and to 73,900 with 256 clients, and the ratios fell to 0.79 and 0.83. Much of what looked
like its `WALWriteLock` convoy was these page faults.

## Wrong guesses

- *A pipelined streamer beats stock's WAL locks.* Not on one shared disk, once both systems have huge pages.
- *The pipeline depth limits the rate.* With log nodes on the same machine, the sync does.
- *Subscribers take the writer's CPU.* They took 13% of the busy time, and the machine was never short of CPU.
- *The scheduler leaves cores idle.* Pinning left 46% idle as well.

## Not tried

Polling for completion of asynchronous writes took 183 to 208 µs against 260 µs for three writers in a micro-benchmark, at the
price of a core. Profile-guided or link-time optimization of PostgreSQL would help the stock peer equally, and was not measured.

## The order book

This workload was not used for the tuning above. It first reached 0.60 and 0.87 times stock with a quorum, with 5,880 bytes of
WAL a transaction against 1,550. Two thirds were images of the GIN pending list's last page, copied under the metapage lock, on
which both systems spend 58% of their time. That one record now has native redo. Three later pairs, on
1 million customers and with the other changes above, gave 1.62, 0.88 and 1.31.

## The extension's share

In one profile of backends on a loaded machine, without link-time optimization of the Rust code, PostgreSQL had 61% of the samples, the kernel 20% and the extension 9.6%. No function of the extension had over 0.6%.
The callback that rebuilds the slots' log reader at each transaction event had about 1% with its callees, and is unchanged.

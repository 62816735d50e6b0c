# Making commits visible in WAL order

## Problem

A scan node knows only log positions, so every snapshot must equal a prefix of the WAL. In stock
PostgreSQL a transaction becomes visible when its backend leaves the process array, in no particular
order. A cancelled wait for synchronous replication also exposes a commit that no replica holds. And
the commit path has to sustain 40,000 commits a second.

## Options

1. **Synchronous replication to the log nodes,** with the wait made uninterruptible. It leaves
   visibility unordered, and each commit sleeps twice: for the local flush and for the replica. Not built.
2. **Commit sequence numbers,** with visibility decided by comparing LSNs. It changes every visibility
   check and needs a new SLRU, which is far more than hooks. Not built.
3. **Each committer waits for its predecessor.** Ordered, but it takes `ProcArrayLock` once for each
   commit, and the wake-ups form a serial chain. Not built.
4. **One publisher ends all acknowledged transactions under one lock.** Snapshots stay as they are,
   plus one LSN. Chosen.

Two simplifications followed. "Flushed" and "visible" are one position, so a page request never names
an LSN that storage will not be sent. And committers never write local WAL, so they never queue on
`WALWriteLock`. Code that reads WAL files writes them first.

## Measurements

All runs used the ledger mix on 500,000 loans with 128 clients. The 32-vCPU machine was saturated by
other work, and throughput varied by a factor of two or more between identical runs. Only CPU time per
commit separated the variants. Nothing here was measured on an idle machine.

**Profile.** With the streamer waking every backend itself, `FUTEX_WAKE` took 58% of its CPU time,
about 7.6 µs a call. Sending to the three log nodes took 11%, and polling 6%.

**Delegated wake-ups.** The streamer now wakes one backend in each group of up to five, and that one
wakes the rest. Streamer CPU in µs per commit, from the four rounds in which the disk was not stalled:

| Variant | Rounds |
|---|---|
| Wake all, 2 batches in flight | 15, 14, 13, 11 |
| Delegate, 2 in flight (chosen) | 7, 10, 9, 7 |
| Delegate, 1 in flight | 6, 7, 10, 5 |
| Delegate, 4 in flight | 8, 11, 9 |
| Delegate, 2 in flight, wake before sending the next batch | 7, 8, 8, 7 |

Delegation does not reduce the total work. It takes work off the one thread that every commit passes
through. The cost is that a stalled backend delays its group by up to 250 ms. The pipeline depth and
the order of sending and waking made no difference that the noise allowed us to see. Depth 2 stays
because a commit then need not wait for a sync that has already begun.

**Against stock PostgreSQL** with a local fsync only, in five alternating pairs, Lakeshared reached
0.75, 0.65, 1.00, 0.65 and 0.98 times its rate (9,800 to 12,600 commits/s). At a load average of 50 it
ran at 31,000 to 35,000 commits/s, without a stock run beside it. The goal of 1.2 times stock is not
shown. Log, storage and scan nodes together used 55 to 90 µs of CPU per commit on the same cores.

**Scheduling priority.** The streamer spent about half as long in the run queue as running. A nice
value of -10 and a 100 µs time slice changed nothing. The first was a wrong guess: PostgreSQL calls
`setsid` in each child, so with `sched_autogroup` every process is its own scheduling group. Setting
the *group's* nice value to -10 cut the queue time from 550-650 ms to 200-240 ms per 3 s run, with no
visible change in throughput. It needs a privilege, so it is not done. It is worth measuring again for
p99 latency under scans.

## What the tests missed

The publisher must not pass a backend that has inserted its record but not yet updated the CLOG. With
that rule removed, the randomized test (12 writers, every snapshot compared with the WAL) passed three
times out of three, because the window lasts microseconds and an acknowledgement takes far longer. A
second test now holds a committer inside that window with a file lease on the CLOG segment, and fails
without the rule.

`nextval` can return a value from a record that another session has logged but the log does not hold.
A transaction without other writes committed such a value at once. It now takes an XID in that case,
which orders its commit after that record.

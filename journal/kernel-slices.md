# The kernel's slices of scan workers

## Problem

The scheduler orders the queries of one node. In the main job, two nodes and the reader share ten cores, each process in a scheduling group of its own. There
a short query's thread waits for another node's worker at each wake-up, and nice levels do not apply across groups. From Linux 6.12 on, a waking thread
preempts one with a longer slice. Otherwise it waits for a tick, which is 4 ms here.

## Measurements

**No run had an idle machine.** The load average was 50 to 140 on 32 cores, and other processes had the default slice of 2.8 ms.

The mix without its held-out templates, on five saturated cores, for 35 s each. Cells are p50 / p99 in ms.

| Slice of short and of long queries | Selective | Round trip to the reader | Aggregates |
|---|---|---|---|
| Default | 22 / 142 | 1.1 / 16.2 | 457 / 5,672 |
| 0.5 and 0.5 ms | 16 / 80 | 0.6 / 5.0 | 267 / 2,352 |
| 0.3 and 10 ms | 18 / 86 | 0.5 / 5.5 | 264 / 2,082 |

The aggregates should not have changed, so much of this difference is noise. A second test alternated every 0.7 s: one thread sleeps for 3 ms and computes for 0.5 ms,
on a core with two busy processes. Cells are its mean delay in ms.

| Slice of the busy processes | Waking thread has the default | It has 0.3 ms |
|---|---|---|
| Default | 1.57 | 0.63 |
| 0.3 ms | 1.38 | 1.54 |
| 0.5 ms | 1.53 | 1.46 |
| 10 ms | 1.45 | 0.74 |

So a short slice for all workers gains nothing, and takes the advantage of the ingest threads away. Only a difference helps.

## Decision

Workers of queries under 50 ms of CPU time get 0.5 ms, which ingest still preempts. Other compute threads get 3.5 ms, which exceeds a backend's default and
ends at the same tick. The test above shows no gain for that backend, possibly because of the other processes. These exact values were not measured.

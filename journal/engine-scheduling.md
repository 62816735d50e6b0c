# Scheduling queries on a scan node

## Problem

Queries took turns in slices of 5 ms. With several long queries, each stage of a short one waited for a
turn of all their workers.

## Order

| Option | Assessment |
|---|---|
| Round robin | Measured below |
| Least thread time first | Unmeasured. Equal queries all finish at the end, and a long one can starve |
| Earliest arrival plus thread time | Unmeasured. With more long queries than threads, they all precede a new one |
| Levels of thread time, oldest first within a level, and every eighth slice to the longest waiter | Chosen; deadlines later replaced all levels but the first, see `scan-admission.md` |

`contended_dealer_exposure` in the `ledger` example runs a selective query while eight clients run a query
of about 3 s of CPU, on 8 threads. Median elapsed ms in three alternating rounds, at a load average of
190 to 375 on 32 vCPUs:

| Alone | Round robin, 1 ms slices | Levels |
|---|---|---|
| 4.8, 4.2, 4.2 | 261, 214, 165 | 20, 20, 12 |

A worker cannot be preempted within a morsel, which takes about 7 ms in that long query.

## Threads

The first version ran the queue on a Rayon pool. A profile of the scan nodes during TPC-H query 3 at scale
factor 1 had 27% of its samples in `sched_yield`: a query has many short stages, and idle Rayon threads spin
after each. The pool now has its own threads, which sleep on a condition variable. The change was not
timed by itself. With other changes to the planner and to joins, query 3 fell from 56 to 42 ms of CPU
while DuckDB stayed at 126 ms (one run each).

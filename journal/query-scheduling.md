# Preempting operators, and the order of queries

## Problem

A worker could be preempted only between morsels, and one morsel of an exploding join never ends. Beside ten such
joins, no 7 ms scan finished. There were no shares, and a query's priority was separate on each node.

All figures are single runs on 4 million loans, with one scan node on 4 cores, 2 GiB of query memory and 500 commits
a second. The machine had a load average of 80 to 500 on 32 vCPUs, so the scan node ran at nice -19 and the clients
did not. A phase completes only 5 to 17 heavy queries, so their rates are rough.

    python -m bench.contention overload runaways shares --loans 4000000 --scan-cores 4 --seconds 16 --rate 500

| Beside 30 short queries a second | Short p99, ms: f88bc2b | Now | Heavy queries a second: f88bc2b | Now |
|---|---|---|---|---|
| Nothing | 16 | 13 | | |
| Heavy queries at their peak | 1,289 | 19 | 1.00 | 0.81 |
| Three times that rate | 3,408 | 18 | 0.58, and 17 failed | 0.75 |
| Ten runaway joins | None finished | 25 | | |
| The same, and heavy queries | None finished | 15 | 0 | 0.56 |

The new figures are from a build without link-time optimization, and precede the last row of the table below. With
8 GiB of query memory, the peak was 1.06 and the rate beside the runaway joins 0.94. With 2 GiB the joins hold a third
of the general pool, which probably keeps the heavy queries from overlapping their serial steps.

## How to preempt

| Option | Assessment |
|---|---|
| Resumable operators | Every operator needs a state machine, and a forgotten one stalls the node. Not built |
| Stackful coroutines | Batches hold `Rc`s, so a coroutine could not move between threads. Not built |
| Run the urgent task on the preempted thread's stack | The inner task can turn out to be long. Not built |
| A slot for each core, and threads that sleep with their stacks | Chosen. The existing cancellation checks became the preemption points |

The cost is threads: 40 to 55 workers for 4 slots in the runs above. That made the allocator's memory for each thread
matter; see `memory-grants.md`. To find code that does not yield, a temporary patch printed a backtrace after each
slice of over 4 ms of CPU. The 36 tuning templates of the analyst mix had none. Partitioned merges had many of 5 to
8 ms, and now yield. A join's index build had one of 33 ms, and 212 of up to 77 ms ended outside any operator and
were not traced. In such a slice the thread loses its slot after 3 ms.

## Order

Deadlines (`scan-admission.md`) fail beside runaway queries, whose deadlines lie far in the past. Least attained
service fails under overload, where all time goes to new queries. Both were rejected on paper. The rule now is the
oldest query whose cost is within four times the lowest.

| Change | Effect |
|---|---|
| The first version: cost from attained service and the running job's projection | At three times the peak of 1.2 heavy queries a second on 8 cores, 0.4 finished. The cheap first stages of new queries overtook the later stages of old ones |
| An expected cost from earlier queries of the same shape, with a margin for entering the memory pool | 0.75 of a peak of 0.92. The two were not separated |
| A running item counts as an eighth done, not as done; cost bounds are rounded | Beside ten runaway joins, from 0.42 to 0.67 heavy queries a second |
| A short query borrows from its role's share; one thread, not each waiter, polls the memory grants | With 200 sessions of another role, short p99 from 91 and 45 ms to 34 ms; wake-ups of request threads from 19,300 to 1,800 a second |
| The expected cost counts up to 64 times the evidence, not 16 | With 8 GiB, from 0.75 of a peak of 1.06 to 1.00 of a peak of 0.88 |

With 200 agents, 3 analysts and 3 sessions on the writer, heavy queries finished at 0.10, 0.13 and 0.23 a second.
That matches the shares, but the total is half of the peak: the waiting queries fill the retained memory, so the
running ones spill.

On the analyst mix without its window class, 300 clients asked for slightly more than the 4 cores had. The selective
class kept a p99 of 17 ms. The two templates that cost 0.6 and 0.9 core-seconds took the queueing, at 8 and 10 s.

## Ingest

A lower weight for workers (`nice`, `SCHED_IDLE`) would also give their time to every other process on the machine, and
was not tried. Service threads instead ask for a 0.3 ms slice. Switching that off and on for the ingest threads beside
ten runaway joins gave mean run-queue delays of 188 and 97 µs, and then 147 and 121 µs. A third pair, 146 and 243 µs,
overlapped a change of the load. So the gain is small and not established. The freshness wait had a p99 of 4.9 ms alone,
and 5.5 to 6.0 ms in every saturated phase; f88bc2b had 191 ms at three times the peak.

## Oversubscribed cores

On an idle machine, the short p99 rose from 5.8 to 20.5 ms under overload, and the freshness wait from 1.1 to 6 ms.

Samples from slices of over 2 ms were half in the kernel's zeroing of huge pages, which is slow in a virtual machine that returns free
pages to its host. That looked like the cause, and was not: without any purging, the p99 fell only from 19 to 16 ms, and without huge
pages it stayed at 19 ms. A trace of `sched_switch` then showed runnable threads waiting for 2 to 3 ms behind *request* threads and other
workers, on a kernel with a 4 ms tick. Request threads encoded and wrote 500 MB of spill files a second without a slot. And a
worker that waited behind one counted as overrunning, so its slot went to one more thread.

Each row adds one change. The node had 4 of the 8 cores of an idle virtual machine, 3 million loans and 1 GiB of query memory, with 50
short and 3.3 heavy queries offered a second. The variants alternated, for three runs of 14 s each.

| Change | Short p99, ms | Freshness p99, ms | Heavy queries finished |
|---|---|---|---|
| None | 23.4; 24.0; 19.9 | 7.5; 6.4; 4.9 | 9; 10; 11 |
| Spills stay in the page cache | 16.8; 21.5; 25.9 | 4.6; 5.8; 5.0 | 12; 13; 13 |
| Long queries spill and coordinate only in slots | 16.2; 17.2; 14.9 | 4.8; 3.7; 3.9 | 12; 12; 13 |
| Only a short query takes a slot after 3 ms. Chosen | 14.6; 12.8; 13.4 | 3.7; 3.6; 3.2 | 13; 17; 16 |
| And kernel slices of 1 ms for long queries and 0.1 ms for the others | 15.6; 12.3; 13.4 | 3.3; 3.9; 4.6 | 13; 16; 16 |
| Instead `SCHED_IDLE` for the workers of long queries | 17.5; 10.1; 13.4 | 4.1; 2.9; 2.9 | 14; 17; 17 |

`SCHED_IDLE` lowered the p50 from 6.5 to 5 ms in two runs. It was rejected because a thread needs a privilege to leave that class, and
because any other process would starve long queries. `sched_yield` after each slice changed nothing in one run.

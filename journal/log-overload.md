# Log nodes on saturated CPUs

With 64 shards, and so 256 subscriptions, the log nodes of an overloaded machine grew to thousands of threads and never recovered.

To reproduce it, start a local cluster with 64 shards, pin all three log nodes to one core of a busy machine, and insert 3 million
rows. The figures are thread counts of the worst node, sampled every 2 s for 20 s or more. An idle node has 99. The load of the
machine varied between runs.

The first guess was the record index. Stack traces showed otherwise: nearly every thread waited for the lock of the log view, or
for the acceptor's lock behind a status probe that waited for the view. `parking_lot` periodically hands a mutex to a sleeping
waiter, so each handoff cost a scheduling delay. Subscribers timed out after 0.2 s and reconnected, while their old threads stayed
in the queue. Any message reset the client's backoff.

| Cumulative change | Peak in each run | At the end |
|---|---|---|
| None | 1,534; 2,233 | Not falling |
| Unfair locks for the view and the index, a disconnection check around each read, backoff until a connection is stable | 342; 1,189 | One run recovered |
| An unfair lock for the members, one status probe at a time, a limit on subscriptions, longer delays between rounds | 445; 924 | One run stayed at the limit |
| Keepalives and disconnection checks while waiting for the index | 345; 444; 475 | Two runs at 99, one at 176 |

The standard condition variable wakes all waiters in the notifier's system call, so the commit path wakes one, and that one wakes
the rest. The effect on commit latency is unmeasured.

The writer's lease expired in every run, before and after. Three nodes on one contended core cannot serve 256 subscribers and the
writer in time. A lower priority for subscriber threads is untried; they share locks with the commit path.

## Lower priority for subscribers

Subscriber threads now raise their nice value until together they weigh as much as two threads for each CPU. A node with few
subscriptions is unaffected. The same experiment, with one more session that commits every 20 ms, and a load average of 100 to 500:

| Version | Lease expiries in each run | The 3 million rows | p99 of the other session, ms |
|---|---|---|---|
| Before | 11; 4; 4 | Failed each time | 1,676; 2,119; 2,297 |
| After | 0; 0 | Loaded in 108 and 127 s | 119; 80 |

A third run of the new version gave no result within its 200 s. The first draft counted the CPUs once, and so still lost the
lease when the nodes were pinned after their start. The count is now read twice a second; the runs above pinned them from the start.

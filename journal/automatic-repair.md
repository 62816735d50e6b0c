# Automatic repair

**Problem.** Nothing replaced a dead machine. After two of three storage nodes were lost, all commits stopped although the third was healthy, and
`status` exited with 0. A new writer or log node needed an edited file on other hosts, and both followers of a shard could share a zone.

**Failure detection.** The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| One standing leader probes every node | Its lease costs a PUT each second for good. The loss of its zone restarts all timers, which doubles the delay when repair matters most |
| Every storage node probes every node, and takes a lease only to act | Two nodes that are cut off from each other evict each other, and a third adds them back, without end |
| Heartbeats in the object store | 100 PUTs a second, and an outage of the store looks like the loss of every node |
| Heartbeats to the log nodes, decided by a majority | All observers agree. A node that reaches no log majority is useless anyway, and without one nothing is known, so nothing changes |

Every storage node runs the reconciler, and so has current timers. Only a move of shards takes the existing change lease. A log replacement is one conditional PUT, so it takes none,
and does not wait behind an hour of cache warming.

**Rules that avoid needless moves.**

- With two nodes of a role, the lost one stays in the placement: its removal would add no copy.
- A shard without followers moves at once only if the observer has seen them. Otherwise the first storage node of a starting cluster would take all shards.
- Nothing moves while no writer node runs. Writers stop first, so a slow shutdown evicts nobody.
- While another node of the role is absent but not yet lost, the repair waits, so a zone's nodes leave in one change.
- Absences add up until a node is present for 10 s, so a node that keeps crashing is replaced. Each attempt to add it again doubles its wait.
  At first only a completed replacement did, and its return cancelled one. The simulation then found flapping periods that began and cancelled a load in every cycle.
  It also caught the first fix, in which the doubled wait cancelled the attempt that had doubled it.
- A repair uses a joined node only if fewer than two others run, because a node that cannot load shards would block it.

**The list of nodes is cached in memory only.** A copy on disk would gain nothing, because every role needs the object store to start: for the term, manifests or pins.

**Failed disks.** A node whose disk refuses writes now stops its heartbeats, so the existing rules replace it. Doing that for every `degraded` state was rejected by reasoning: a stalled publication or a full
log disk usually has a cause that all nodes share, and a shard whose image cannot be written would evict one follower after another.

**Measured** with `python -m faults --repair --extra-nodes 86` and `bench.proxy`, on 32 cores at a load average of 120 to 320, so all times are upper bounds.

| Goal | Result |
|---|---|
| Repair with 100 node processes (one run, `repair.delay` of 15 s) | 17 faults and no violation. 14 nodes failed within 12 s, and then the writer. The log member's replacement began 18 s after its fault, and the move of shards 15 s after the last fault. `status --check` passed 99 s after it |
| A host joins with one command | Tested, not timed |
| A writer without progress is replaced within 10 s | [7.1 s](lease-owner.md) |
| Upgrade and rollback under load | 15 restarts across two builds, and no client error |
| 10,000 clients of the proxy | No wrong setting in two runs; p50 0.96 and 2.8 ms for a statement that takes another client's connection |
| Switchover through the proxy | Commits paused for 1.4, 1.4 and 1.5 s, without an error |
| Failover through the proxy within 5 s | 2.8, 3.0 and 3.1 s |
| The proxy's added latency, beside PgBouncer 1.18 | Lost in noise again: p50 1.9 to 5.8 ms direct, 2.8 to 3.4 ms through the proxy, and 2.3 to 57 ms through PgBouncer. The [earlier run](proxy.md) was quieter |
| CPU time of `pg_stat_statements` for a one-statement commit, in concurrent sessions with and without it | 1.0, 3.5 and 5.1 µs of 184 to 309 µs if prepared; otherwise 0, 12 and 15 µs of 329 to 509 µs. Contention at 40,000 commits a second was not measured |

**Not done.** A failover still needs the object store, because its conditional PUT allocates each term. Without it, log nodes would have to store their votes, which a rolled-back disk can forget.
For the same reason, no writer is elected by one verified and one restarted log node: [the model loses a commit](log-restarts.md) if the restarted one is trusted.

## Degraded nodes

A node with a full disk sent heartbeats, and so kept its work. Stopping its heartbeats was rejected: an outage of the store or a full log degrades all nodes at once, and they would all
count as lost. Instead each storage node fetches the others' health once in each `repair.delay`, and counts a node's degraded time only while its peers are healthy.

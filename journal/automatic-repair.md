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

**Not done.** A node that sends heartbeats but cannot work, such as one with a failed disk, is reported and not replaced. A failover still needs the object store.

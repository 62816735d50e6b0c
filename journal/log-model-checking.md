# Checking the consensus code itself

## Problem

A separate specification can be right while the code is wrong. The model checker and the simulator therefore run the
production state machines. Those carry bookkeeping that a specification leaves out, which multiplies states.

## Model size

| Step granularity | States for 3 nodes, 1 election, 1 append |
|---|---|
| Each request with its reply | 99,204. No larger bound finished in 12 s |
| Exchanges that run until a ballot or a log changes; probes answered at once; no announcements; refusals lost | 4,806 |

The reductions were made together, so their separate gains are unknown. Without announcements no node serves anything, so a
new invariant checks each node's last entry against the writer of its term.

| Nodes | Bound | States | Runs by default |
|---|---|---|---|
| 3 | 1 election, 1 append, 1 empty or rolled-back disk | 33,705 | yes |
| 3 | 2 elections, 1 append | 80,297 | yes |
| 3 | 1 election, 1 append, 1 delayed reply | 121,267 | yes |
| 3 | 1 election, 1 append, joint membership | 131,214 | yes |
| 5 | 1 election, no append, 1 disk loss | 14,148 | yes |
| 3 | 2 elections, 1 append, 1 disk loss | 582,670 | no |
| 3 | 1 election, 1 append, 1 delayed reply, 1 disk loss | 971,836 | no |
| 5 | 1 election, 1 append | 1,695,657 | no |
| 3 | 2 elections, 1 append, a complete membership change | 9,307,712 | no |

These bounds are small. Random walks over the same model combine all faults with 4 elections. stateright 0.31 could not
replay its own walks when an action was disabled, so the walk is a short loop of ours.

## Simulation

The simulator adds what the model leaves out: leases with clock drift, the handover, trimming, duplicated and reordered
messages, ambiguous PUTs, and recovery after the faults end. 10,000 seeds passed, with 193,563 terms.

Its first run stalled on 16 of 1,000 seeds. In the three that were examined, the worker had died before reaching any node,
and its launcher renewed the lease forever. The real launcher drops its leadership when PostgreSQL exits, and the simulator
now does that too. A worker that *hangs* at that point has the same effect, which remains a limit. Neither checker found a
safety bug in the state machines.

## Seeded bugs

They are injected around the state machines, so production code has no switches for them.

| Bug | Model | First simulation seed |
|---|---|---|
| Acknowledging without a sync | lost commit | 0 |
| No truncation | mismatched log | 0 |
| Trusting unverified nodes | lost commit | 2 |
| Term from the disk | lost commit | 39 |
| No joint membership | lost commit | 1 |
| Voting during a lease | not modelled | 0 |
| An ambiguous PUT taken as stored | not modelled | 34 |

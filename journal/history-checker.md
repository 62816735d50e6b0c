# Checking the guarantees from client histories

## Problem

Component tests share their author's assumptions. The guarantees needed a check that knows only what
clients send and receive. The first version was written from the documents, before reading the source.

## Options

**Identifying a snapshot's commits.** Returning every ID makes the history quadratic. A new session ID
after each unknown outcome makes each read grow with the number of faults. Neither was built. Instead
each client retries the same (lane, sequence) key, so a snapshot is 12 numbers, and the final table
says which attempt won. Every total that a read returns is then predicted exactly.

**Partitions.** TCP proxies need a configuration for each node and acknowledge bytes that they drop;
not built. Network namespaces with `blackhole` routing rules drop real packets. This kernel has no `netem`.

**Power loss.** SIGKILL keeps the page cache. An ext4 shutdown without a journal flush drops it.

## Runs

| Seeds | Faults | Result |
|---|---|---|
| 1 to 4, short | 84 | No violation |
| 100 to 103 | 372 | No violation |
| 110 to 112 | 281 | GC stalled: a restarted scan node could never renew its pin |
| 11 separate machines | 41 | No violation in 60,499 commits: 27 power losses (6 of all log nodes, 3 of all servers) and 14 partitions. Same pin bug in the logs; GC was not checked, and there was no reader |
| 110 to 112, after that fix, with more kinds of faults | 272 | No violation |
| 120 to 122 | 273 | 7 reports from a wrong rule, see below |
| 130 to 133, with a reader | 372 | No violation |
| 140, 141 and 1 | 281 | A reader's startup process died of SIGBUS (seed 140). No wrong answer |
| 300 to 305, after the reader began to allocate its files before writing to them | 522 | No violation |
| 4, short, with placement changes, joins and evicting scan nodes from here on | 15 | GC stalled: a removed scan node kept its last pin for ten minutes, even while it ran |
| 400, 401, and 1 twice, after that fix | 434 | No violation |
| 410 and 411, only `replace_sharded_nodes` | 247 | No violation in 64 placement changes |
| 500 to 504 | 508 | No violation |
| 600 to 602, shorter, with the limit on subscriber threads and the dead-end patch below | 173 | No violation |

The runs also showed that a writer exited when its disk was full. It now retries, and any exit is a violation.

## What was wrong in the checker

- `majority` required a simultaneous majority. In seed 121, one log node stored commits before its
  partition and another after its restart, which is correct. The rule now asks whether each node was
  reachable at any time between `COMMIT` and the reply. Review found that this alone accepts
  transactions that start after the lease expired, so `lease` checks those.
- The GC check looked at files from the start of a run, and noticed the stuck pin in one of three
  affected runs. It now requires every shard to delete a file after the last fault.
- A power loss brought back the file that had filled a disk, because its removal was not synced.
- Seed 1 never drew `failing_uploads`, which the test's coverage assertion reported. A scenario now injects it.

## Seeded bugs

| Bug | Reports in two runs | What the checker needed first |
|---|---|---|
| Early acknowledgement | 653, 75 | |
| Unordered visibility | 12, 8 | |
| GC ignores pins | 11, 10 | A rule about refusals. The bug gives no wrong answer |
| No lease check | 379, 319 | Missed at first; with 2 MB of buffers a cut-off writer presumably blocks on pages. Added reads that need no page, and a partition from the log alone |
| No manifest fencing | Stuck in both | Missed at first: the check against a decreasing covered LSN is a second fence. The bug now removes both, and the successor is down when the former owner returns |
| Stale aggregate cache | 1338 in one run | |
| No freshness wait | 20, 0 by `freshness` | Three other rules reported it in both runs, but scan nodes rarely lag. A scenario now cuts them off from the log |

A later review counted the reports of each test's expected rule on a loaded machine: unordered visibility 43, 32 and 43; GC 25;
freshness 439 and 606; fencing 42; lease 400; early acknowledgement 587; aggregate cache 1,004. It also found that no run had
prewarmed a writer, because the tables were below the minimum of 4,096 pages. Every third seed now has a padding table.

### Observing the manifests

The test for missing fencing expected `progress`, a distant effect of the bug. An overwritten
manifest did not always leave the cluster stuck. A follower adopted it after it had dropped the newer changes from memory, and
served pages without them. Whether that damage stopped a client before the run ended was chance: CI had a run with 83 wrong
answers and no `progress` violation, and so did one of twelve local runs. Three runs without the bug had no violation.

| Option | Result |
|---|---|
| Accept any rule, or `final_states` | Weaker, since a run that is stuck for any reason has no final state. It also still needs lasting damage |
| More repetitions | Longer, and still chance |
| Read the manifests every 10 ms, and report a decreasing covered LSN or generation | Chosen. It reports the overwrite itself, in 11 of 11 runs, including the one without `progress`. Every fault run now has the rule |

The wrong pages were a weakness of the product too: a store that returns an old manifest would cause them. A storage node now
refuses a manifest that covers less than the one that it serves. Two unfenced owners still cause wrong answers, presumably
because each continues from the other's manifest with its own state.

## Garbage collection on an idle cluster

`test_long_scans.py` once timed out under load while it waited for the deletion of replaced images. The
first guess was that some stripes had not been imaged again, and a flush was added. That was not
sufficient. With that flush delayed until the cluster was idle, 8 of 55 images remained for 75 s, and
one more WAL record had them deleted within 4 s. A pin keeps the files of every manifest that covered
its LSN, and the pins of an idle cluster stay at the last LSN. On a fast machine a later background
record hides this.

Restore depends on that rule, and the delay ends with the next WAL record, so the rule stays. A second
kind of pin that holds only the history floor was not built. Tests that wait for a deletion now write WAL.

## A postmaster that did not exit

In one seeded-bug run, PostgreSQL kept its port for over 60 s after its supervisor was killed. The log
fits a dead-end child, which PostgreSQL 17 forks to reject a connection during a shutdown and never
signals; the processes themselves were not inspected. A client that connects then and sends nothing
reproduces the symptom until `authentication_timeout`. `0001-dead-end-children.patch` kills such children.

## A pause that had not begun

In one full test run, a commit became visible although two of three log nodes had been sent SIGSTOP.
The test was wrong. The signal goes to one thread, and the others keep running until that thread is
scheduled, so under load a log node still stored and acknowledged the commit. An independent check
confirmed it by starving the nodes' main threads: the old helper failed three times out of three, and
in the run that was inspected all three nodes' segments held the record. `pause_processes` now waits
until every thread is stopped, and passes under the same conditions. The assertions are unchanged.

## DDL, two-phase commit, sequences, slots and log members

Release 0.1.0 passed 508 faults, and still repeated a sequence value, lost slots and crashed on an added column. No
client used those features. Each now has a client whose results check themselves:

| Feature | Design | Rejected |
|---|---|---|
| Two-phase commit | One more lane. The decision is part of the transaction's name, so any later session can finish it | Hot accounts, since a prepared transaction would block the other lanes |
| DDL | A separate table whose rows follow from a revision number | DDL on the main tables, which the 40-second snapshots would block |
| Slots | Peek, record, then advance. The final state lists what had to arrive | `get_changes`, which loses rows with the connection |
| Log members | Each set of members has an interval, and during a change either majority counts | Requiring both, since the moment of the change is unknown to clients |

The first run on 0.1.0 reported the missing slot. A review then found three gaps. The new clients recorded only
successes, so they could have failed throughout. The slot's order was checked only within a lane. And the new default
placement kept the small tables on one scan node, which ended the coverage of the exchange without any edit to a test.

Seeds 700 to 705 then ran 621 faults without a violation, on an overloaded machine:

| Seconds | Samples | Median | Maximum |
|---|---|---|---|
| From a writer's fault to the standby's first commit | 19 | 2.57 | 2.73 |
| From the loss of the log majority to the first error | 22 | 3.80 | 3.88 |
| From the end of faults to the next commit | 252 | 0.02 | 3.09 |
| From the end of faults to the next read on a reader | 252 | 0.12 | 3.14 |

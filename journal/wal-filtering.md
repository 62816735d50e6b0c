# Filtering WAL by shard

## Problem

Each of four followers of each shard received and decoded the whole WAL. At 64 shards and 40,000 commits/s that is 5 GB/s out of
the log nodes. Scan shards also asked for a batch every millisecond, which cost a lone client's commit 220 µs of CPU on scan
nodes, and more on log nodes.

A storage shard cannot simply lose the other shards' records. They advance the next XID, they can extend a fork, and each names
its predecessor. A state that is frozen with too low an XID would make a new writer reuse XIDs.

## Options

1. **The writer splits the WAL.** That puts decoding on the commit path. Not built.
2. **A new stream of decoded changes,** with a summary for each batch. Every follower needs a second apply path, and its state is
   exact only at the end of a batch, while storage freezes layers at any record. Not built.
3. **Raw records, and one placeholder for each run of removed ones.** The placeholder is an ordinary no-op or extension record
   with the run's LSNs and newest XID. Followers keep their code and their checksums. Chosen.

Log nodes have no relation sizes. They remember the highest block that they have seen for each fork, and forget it at a creation
or truncation. Forgetting is always safe: it only causes a needless placeholder.

Long batch intervals save most of the wake-ups but would delay scans. So a thread that waits for an LSN asks for it, and the node
delivers at once. That replaced storage's switching between two intervals, which needed a new connection each time.

## Results

With four shards, in µs of CPU a commit. The runs were on separate machines, and the log nodes' figures include direct I/O.

| Role | Peak, before | After | One client, before | After |
|---|---|---|---|---|
| Scan nodes | 23 to 24 | 13 to 17 | 219 | 49 to 57 |
| Storage nodes, whose image jobs cause the spread | 23 to 42 | 14 to 38 | 68 | 54 to 283 |
| Log nodes | 35 to 42 | 30 to 37 | 842 | Not measured without polling |

Subscribers are still not free on one machine. At 20,000 commits/s, three alternating runs of 3 s gave a p50 of 1.6, 2.3 and 2.5 ms
with 16 subscriptions, and 3.1, 3.0 and 1.9 ms with 128. The p99 was 13, 114 and 142 ms against 22, 21 and 20 ms, so noise
dominated. The log nodes' CPU time rose from 60 to 166 µs a commit.

## What failed

A bulk load on separate machines with 32 subscriptions stuck at 44 MB/s. The shared index covered 41 MB of such WAL and the
writer allows a lag of 128 MiB, so subscribers fell behind the index, each decoded the WAL again, and none caught up. The index
and the in-memory tail now cover that lag. In the same runs, failovers had moved 28 of 32 subscriptions to one log node for good.
Each now has a home node.

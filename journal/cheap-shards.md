# Making a shard cheap

**Problem.** Each shard had its own log subscriptions and threads, applied every commit, and polled its manifest twice a
second on both followers. At 2,000 commits/s, 256 shards took 1.96 cores and 807 threads on the log nodes, and 1,004
manifest GETs a second. All figures are single runs of `bench.storage shards` on a loaded machine.

| Change | Log cores, 16 / 256 shards | Log threads | Storage cores |
|---|---|---|---|
| Release 0.1 | 0.65 / 1.96 | 87 / 807 | 0.67 / 1.88 |
| Storage shards share a subscription and a system state | 0.47 / 2.00 | 64 / 304 | 0.61 / 0.70 |
| And scan shards share 16 subscriptions | 0.51 / 0.45 | 66 / 69 | 0.69 / 0.81 |

The first row did not keep up with the offered rate at 256 shards, so it understates the cost.

## Joining a group

Shards are loaded at different LSNs. A group starts at its least advanced shard, and every other keeps its own frozen state
until the group passes it. Start, reload, a change of placement and a pause at the memory limit are then all the same
operation, and no applied LSN decreases. Giving each shard a snapshot of the state after each batch was rejected unmeasured: it
copies a status segment for every batch.

Two threads are the default, not one, so that a bulk load has more than one core. That choice was not measured.

## Notifications

Owners push nothing. Each storage node asks the others for their progress, which includes each manifest's sequence number.
That needs no delivery guarantee, and the same reports say whether an owner is alive. Manifest GETs fell from 64 to 4 a second
with 16 shards, and from 1,004 to 29 with 256.

That gain was lost for a while: a check for a pause asked a timer about an earlier time, which counted as a clock that had moved back, so every
poll read the manifest. A simulation test now counts these requests.

## Threads of a flush

Each flush started a thread for every file, and 24 shards could flush at once. On four nodes, these threads peaked at 86 with 16 shards and at 378 with 256.
A flush now uploads its files as one asynchronous batch, and 12 run at once. All storage threads then peaked at 288 and 341. The two changes were not
measured separately, nor was the cost of the smaller pool in the time to flush 256 shards.

## Scan node threads

Four threads for each shard mostly slept: 129 threads with 16 shards, and 1,089 with 256. Compaction and image polling now have 16 threads
each, and accounting and the polling of load requests one each. A loader thread exists only while its shard has requests, because
a fixed pool would serialize the manifest reads of a cold scan. The node has 99 threads with either count, and used 0.12 and 0.30 cores.
A shard that is loading still has about three temporary threads.

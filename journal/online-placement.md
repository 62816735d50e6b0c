# Adding and removing nodes online

A shard's followers were a function of the node list in the configuration: `shard mod node_count`. A
change needed every node stopped, and moved nearly every shard.

## What is stored

| Option | For | Against |
|---|---|---|
| The member list, with rendezvous hashing | No table | Uneven with few shards: 64 shards on 64 nodes leave about 1/e of the nodes preferred for none, and a scan waits for the busiest |
| A table of each shard's followers (chosen) | Loads differ by at most one shard | A balancing algorithm |

The hashing figure is the expectation, not a measurement. The table's property test shows that an added
node moves no more than its own share. Preferred followers are balanced separately, by swapping the two
followers along a chain of shards, which loads nothing.

## The protocol

Pages and rows are a function of committed WAL, and manifests fence their owner. So the placement
affects only availability: a client with an old one is refused, never misled. That is why it can be
polled, and only the last step [asks the servers](bug-stale-server-placement.md) which one they have. The command that makes a change drives its three steps, each a
conditional PUT, and the cluster is usable after each. A controller inside some node would have
resumed an interrupted change by itself, at the price of electing that node.

- A storage node that does not follow a shard answers *not ready*, and the client routes its pending
  requests again when the placement changes.
- A scan keeps the placement with which it began, so the last step waits for earlier scans. A
  coordinator that cannot reach the object store for the whole of a change can fail queries until it can.
- PostgreSQL's backends cannot run the S3 client's threads. Their launcher polls, and replaces a file
  that a backend rereads at most every 200 ms. Shared memory would have needed a size limit and one
  more background worker.

## The same record identifies the cluster

It holds the cluster's ID and shard map, so one GET at start both checks the bucket and fetches the
placement. Before, a storage node with another cluster's bucket would have taken over its shards. The
record is written first as incomplete and last as complete, which tells an interrupted creation, whose
objects may be deleted, from a cluster.

Each data directory has a file that names its node and cluster. Its first version had no checksum, and
the fault test found a log node that refused its own disk after three flipped bits. A damaged file is
now written again.

The check of conditional PUT at start uses an object with constant content, and expects refusals only,
so nodes cannot disturb each other. A node waits three seconds for it and then serves while the check
continues, because reads must work while uploads fail.

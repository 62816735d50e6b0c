# Threads, shards and the query engine

These choices were made before any code ran, from estimates and from earlier measurements of other
systems on the ledger, which this repository does not repeat. The rejected options were not built, so
they have no measurements of their own.

## Blocking threads, not an async runtime

The storage client, the scan client and the proposer run inside PostgreSQL processes, where a
runtime's threads would meet `fork`, signals and `longjmp`. They have to be blocking or hand-polled
there. One blocking `net` crate for both ends avoids a second implementation of framing and
authentication. The cost is a thread for each connection: about one per backend on a storage node.
Tokio remains inside `bucket`, because `object_store` needs it, and in the test store.

## Each shard follows the whole WAL

| Option | For | Against |
|---|---|---|
| One ingest thread per node, routing to shards | Decodes once | Shards of one node start at different LSNs after a takeover, so the node needs a second catch-up path |
| Transaction status on shard 0 only | Stored once | Writing a Parquet image needs the status *at that image's LSN*, which would be a remote call with history |
| Each shard has its own subscription and its own copy of the status (chosen) | A shard is self-contained: a manifest plus the log | Decodes the WAL once per shard |

Decoding measured 125 ns a record, or 2.5% of a core per shard at 200,000 records a second. That is
acceptable for four shards and not for 64; filtering at the log nodes is the known next step, and it
fits this shape because a subscription already belongs to one shard.

## Our own engine, without DataFusion

DataFusion's integer arithmetic wraps, its `avg` is floating point, and its decimals have no NaN or
per-value scale, so every expression and aggregate had to be ours in any case. On the ledger it took
903 ms where DuckDB took 336 and a fused loop 52. What it would still contribute is hash join, sort
and exchange. PostgreSQL sorts above the scan, and a broadcast join covers the ledger, so the first
version leaves it out. Joins of two large tables will need a partitioned exchange.

## Process identity in a local cluster

A PID file can name a recycled process, and `local down` would then kill an unrelated one. `flock`
does not tell who holds the lock. A POSIX record lock does both: `F_GETLK` returns the holder, and the lock
ends with the process and is not inherited by PostgreSQL. One surprise: a killed node keeps the lock
until the kernel has released its memory, so `local start` first waits for a holder with a pending
SIGKILL.

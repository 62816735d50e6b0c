# Restore from the object store alone

## Problem

Manifests could rebuild pages at any retained LSN, but they held the system state (transaction status,
multixacts, fork sizes, counters) only at each shard's covered LSN. A writer cannot start without that
state at the same LSN as the pages. Reading the code showed a second gap: each shard advanced its history
floor by its own clock. If one shard stopped publishing for longer than `retention`, the others dropped the
history at its LSN, and the bucket had no LSN that all shards could serve.

## Options for the state

| Option | Reaches | Cost |
|---|---|---|
| Keep each flush's state | Only flush boundaries, 30 s apart | A manifest entry per state chunk per flush. Not built |
| A kept state, plus WAL from the log nodes | Any LSN, but only while log nodes survive | A second mechanism for total loss. Not built |
| Archive the whole WAL | Any LSN | A second copy of every change. Not built |
| **Checkpoints, plus an archive of the records that change the state** | Any commit | 2.3 MB for 100,000 `pgbench -N` commits: 23 bytes each, or 16% of the log files' 14.4 MB |

The last one makes "a minute ago" and "every node is lost" the same code. Only shard 0 archives. Records
without blocks are stored whole and replayed through `SystemState::apply`, so there is no second redo. A run
of other records becomes one entry with its end LSN and newest XID. A checkpoint uploads nothing: it is more
manifest keys for the chunks of a published state. One is taken when the history floor passes the last, or
after 256 MiB of archive. The archiver's CPU cost is unmeasured.

A position inside a run cannot be restored exactly, but both ends have the same commits. The start is used,
or the end if the start is below a horizon. The newest position is the slowest shard's covered LSN, which can
be inside a run of shard 0, so it uses that shard's own state.

## The horizon waits for the slowest shard

Reading all manifests in each GC cycle would be 64 x 64 reads every 5 s. The owner caches the minimum, and
reads again only when its horizon would pass it, about once per `retention`. The price: a shard without an
owner now stops garbage collection everywhere. It already stopped the trimming of the log.

## Copy or rebuild

Copying the manifests' files and cutting the last log file would keep the source's history and shard count.
Rebuilding each stripe at the LSN reuses the import's code, copies no garbage and allows another shard count.
Unchanged Parquet images are still copied without decoding. Restoring 1.5 GiB in which every stripe of the
large table had changed took 13 s and 22 CPU-seconds, including the start of the nodes.

The simulation compares the restored state with a replay of the whole WAL after each faulty run.

## Import uses the same builder

The first import uploaded page images, started a writer, and ran a no-op `ALTER TABLE` on every table to log
its descriptor; storage then rewrote everything as Parquet. That needs a running writer, which `lakeshared import`
does not have, and it missed databases that refuse connections. The descriptors now come from the extension
in single-user mode, so data is encoded once. The copy of the source remains: single-user mode writes hint bits
and catalog rows, and links would pass those writes to the source.

# How a storage node serves pages

**Problem.** The durable form of a table is Parquet plus log files, 30 to 100 ms away. A warm page
read should take well under 200 µs, also for a page with thousands of changes, while updates are
spread over every page of a large table.

All figures are from a shared 32-vCPU machine with a load average of 30 to 70, with 2 million loans.
Options marked *estimated* were not built.

## What is on local disk

| Option | Cost | |
|---|---|---|
| Keep every page current, by applying each flush to the local copy | 40,000 uniform updates a second touch nearly all of 6 GB within one 30 s flush: about 200 MB/s of writes per node, on the disk where log nodes fsync (estimated) | Rejected |
| Hydrated images, plus a local uncompressed copy of each log file with a per-block index | One small read per log file; about 200 MB of index for 6 GB (estimated) | Drafted, then dropped |
| Hydrated images, plus the log files as stored (8 KiB LZ4 chunks) | p50 38 to 42 µs at 4,200 commits/s; 108 µs at 21,000 (one run). Both include the loopback round trip | **Chosen** |

The second option was a guess that decompressing a chunk per log file would be too slow. Re-imaging at
25% keeps a busy stripe to a handful of log files, so the simpler form met the target with one format.

Hydrated images share one file of 32 KiB extents whose layout exists only in memory. That needs no
recovery, no fsync and one descriptor. The price is a cold cache after a restart: reading both tables
through pages took 5.3 s after one, because a sequential scan hydrates one stripe at a time.

## Hot pages

A read caches a page that took 16 changes or more. That does not help the first read after thousands
of changes, which is the usual case, since the writer keeps hot pages in its own buffers. So ingest
reports a page after every 128 changes in a layer, and one thread rebuilds it if its stripe is being
read. That thread used 1 to 2% of a core at 22,000 commits/s. A page updated 800 times a second reads
in 22 µs at p50. The two mechanisms were not measured separately.

## New manifests must not make a warm stripe cold

When the other follower publishes an image, the obvious order (switch, then fetch on demand) makes the
next read wait for a download and a Parquet decode. A node instead fetches the new files of recently
read stripes first, and keeps its layers until then. A follower that nobody reads downloads nothing,
because the manifest carries a summary of which stripes each log file touches.

## Drops and reused relation IDs

Keying files by creation LSN would need the system state at every readable LSN. Instead a drop is a
truncation to zero in each stripe's own history, so a page is a function of one stripe's image and
changes. Fork sizes at earlier LSNs come from an undo list that each flush stores.

## Batching the log

Eight ingest threads each woke every millisecond, and `finish_task_switch` was the top symbol at 18%.

| Delivery interval | Ingest CPU per node in 25 s | Commits/s |
|---|---|---|
| 1 ms | 9.8 and 10.8 s | 21,400 |
| 20 ms, or 0.5 ms for 5 s after a request had to wait | 5.0 and 5.0 s | 22,700 |

One run each, two nodes. A fixed 20 ms would delay every read of a just-changed page, which DDL and
small buffer pools cause all the time.

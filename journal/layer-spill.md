# Unpublished changes during an outage of the object store

## Problem

A storage node kept unpublished changes only in 2 GiB of memory, and stopped all writes at three quarters of it. At 19 MB/s
of WAL, that is under two minutes on two nodes. The target is an outage of 30 minutes.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Stop ingest, and leave the WAL on the log nodes | Commits would continue only until one needs a page that the writer has evicted |
| Map a layer's payload buffers from a file | The per-change index stays in memory, and it is about a third of a layer of small updates. Nothing would check the file |
| Write the layer as a log file, in the disk cache | The cache's plan would evict images for it, which cannot be downloaded again during the outage |
| Write the layer as a log file, in its own directory | Chosen. The reader, its checksums and its fuzz target exist. Only the chunk index stays in memory, about 64 bytes for 8 KiB |

The file is decoded into a layer again for its publication, although it could often be uploaded as it is. Followers freeze at
different LSNs, so the first layer after a takeover must be cut anyway, and one path is enough. Loading one layer at a time
bounds both the memory and the CPU time of a catch-up.

Spill files do not survive a restart. A node cannot start without the store, and with the store it has the manifest and the log.

`writer.max_publication_lag_mib` was the next limit, at 7 minutes, and rose from 8 to 64 GiB. The log nodes' free space still
bounds the WAL.

## Results

One run on a loaded machine had a 32nd of the default memory and layers of 4 MiB. Every request to the store failed for 105 s, and commits held their offered 8,000/s, with about one page read each.
Of 428 MB of WAL, each of the two followers spilled 109 MiB. Storage's CPU time for a commit went from 215 to 258 µs. The files were published within 8 s of the
outage's end. A 30-minute outage was not run.

A later run of 30 minutes at 1,250 commits/s set the test store's `failure_rate` to 1 by mistake. That only disturbs uploads, and most are still stored, so the log did not grow and it was no outage. `bench.commits outage` now fails every request.

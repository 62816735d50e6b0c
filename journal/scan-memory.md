# Where a scan node keeps table data

## Problem

The first scan node decoded every column of every table at start and kept it. A table that exceeded its
shard's share of the memory took the row path. Each row also cost 16 bytes for its address and its index
entry, more than the 7 bytes that the delinquency query reads. The ledger with 10 million loans and 5
million payments took 1,017 MiB by the node's own count, and 1.85 GiB resident.

Unless noted, figures are for that ledger with two scan nodes on 8 cores, on a 32-core machine at a load
average of 30 to 100 from other work. CPU times are more reliable than elapsed times there.

## Options for data beyond the memory

| Option | For | Against | Verdict |
|---|---|---|---|
| Evict whole stripes, and rebuild them from image and log files | One code path with loading | Random updates touch every stripe, so each scan would replay log files and need a subscription | Not built |
| Run a fragment once for each part that fits | No change to the engine | Wrong for a fragment that joins two local tables; rebuilds hash tables for each part | Not built |
| Decode everything at load, and evict encoded columns to disk | No dependency on images after the load | A cold scan decodes every column, and the data must fit on the local disk | Kept for tail rows only |
| Keep addresses and visibility in memory, and decode each column of each row group on demand | Scans stay exact without touching the log again; needs about a byte for each row | Images must stay readable; the index must fit | Chosen |

An image can be superseded and deleted while a segment still reads from it. A pin does not protect it:
a pin at the scan's LSN keeps the *newest* image at that LSN, and a pin at the old image's LSN would hold
back all garbage collection for as long as a cold table is loaded. The node instead polls the manifest
and copies an image when it is dropped, a retention period before its deletion. If that fails, the column
is lost and the table is loaded again.

Images have one checksum, for the whole file. The node computes a checksum for each column chunk while it
has the verified file, so later ranged reads are verified without a format change. The price is that the
first load downloads every column. Checksums in the footer would avoid that, at about four requests for each
row group instead of one for each file; that was not built or measured.

## What each change gained

| Change | Before | After |
|---|---|---|
| Index entries for runs of 64 line pointers, and block numbers as an evictable column | 16 bytes for each row | 1.3 (19 MiB for 15 million rows) |
| Columns decoded on demand: memory after the delinquency query, by the node's count | 1,017 MiB | 68 MiB |
| The same: memory after all six queries | 1,017 MiB | 199 MiB |
| The same: CPU of both nodes until the first delinquency answer | 8.6 to 9.0 s | 4.4 to 5.2 s |
| Decoding on one thread for each core instead of 256: resident memory after all six queries | 1.7 to 1.9 GiB | 0.66 GiB |
| Row groups of 63,488 instead of 32,768 rows, with a read-ahead window of a quarter instead of a sixteenth of the memory: scan with 19 MiB of memory and no disk | 923 ms | 382 ms |
| Downloading only the log files with changes after the needed images, right after a bulk load | All retained ones: 1,843 MiB for 25 million loans | None of 487 MiB for 5 million |

## What went wrong

- Columns were first fetched and decoded on the same 256 threads, at a low priority. mimalloc keeps pages
  for each thread, and with transparent huge pages a node held 2.7 GiB for 200 MiB of columns. Turning huge
  pages off only halved it, and purging at once changed nothing. The low priority also stretched a cold scan
  from 0.26 to 1.8 s on a busy machine. The 256 threads now only wait for the network.
- A scan asked its shards for the table one after another, so four shards loaded in sequence. The log of a
  test showed it, with four loads 200 ms apart. Loading at start had hidden this.
- The coordinator's short first attempt on the second follower made both followers download everything.
  A short attempt now starts a load only on the preferred follower.
- Open segments could not be evicted, and with a small budget they kept the node above its limit until the
  table was unloaded a minute later. They are now sealed when the node is over its limit.
- With 100 million loans, a scan that streams from the object store takes 611 ms with 30 to 100 ms of latency
  and 199 ms without, so a window of 32 MiB does not hide the latency. It also raised resident memory from 0.9
  to 2.6 GiB, probably through the allocator's pages for the 256 fetching threads.
- That window counted decoded bytes, although it holds compressed chunks. It now counts those, up to 128 MiB with 512 threads.
- A corrupt file was repaired only if a scan loaded its column into memory. A streamed column failed its query, and the test
  hid that by retrying. Rebuilding the column in place was rejected, since a reloaded table has other segments. The fragment
  runs again, with the duplicate filter of failover. The first version then failed twice under load: it kept the 250 ms wait of a first
  attempt, and it did not wait for the image that storage needs after a flush between a table's creation and its descriptor.

Plain LRU was not tried. A repeated scan of more than the memory evicts each column just before it needs it,
so a scan evicts only columns that have been idle for 5 s, and streams the rest.

# Memory and disk tiers of images

## Problem

A scan node's disk held whole images, and decoded copies of evicted columns that a restart discarded. Both memory and disk evicted
the least recently used, so one pass over history replaced every column that had been idle for 5 s.

## What the disk holds

| Option | Outcome |
|---|---|
| Decoded columns | Rejected at first; see [packed columns](packed-columns.md). They save 1 to 2 ns a value, but take 4 bytes where Parquet has 2.3 to 3.1, and 1 where it has 0.2 to 0.8. Sixteen cores decode about 10 GB of Parquet a second, so the disk is the limit |
| Sparse copies of objects, as on storage nodes | Rejected. That cache evicts whole files, and sorts all of them for each eviction |
| **One file for each column of an image, as downloaded** | Chosen. The manifest's checksum verifies it, so it needs no sync and no index, and outlasts a restart |

## Eviction from the disk

Images are replaced constantly, so many cached parts are never read again. A policy that keeps its first residents, as `quick_cache` does with 97% of
its space, would fill up with those; it was not tried. The cache is a segmented LRU: a second read protects a part, up to three quarters of the capacity. The other victims
are random, because with FIFO a repeated scan of more than the capacity gets no hit at all.

A simulation with room for 1,000 parts scans 2,000 parts eight times, and gets 0, 403, 528 and finally 720 hits. Then it scans 700 new ones:

| Policy | Hits on the new parts, by scan |
|---|---|
| The victim is the successor of the new part's hash | 0, then 222 each time: the same parts evict each other forever |
| The successor of a random hash | 0, 76, 150, rising to 614 |
| A uniformly random victim | 0, 61, 125, rising to 604. The guess that the choice was biased was wrong: the new parts do not fit in the unprotected quarter |
| **Also protect a part that is downloaded twice while a protected one goes unread** | 0, 51, then 700 |

## Admission to memory

A scan decodes a missing column anyway, so keeping it is free; the question is what it may displace. It displaces only columns that were unused
during its whole reuse interval, as in LIRS. At its first use it has no such interval, and displaces only columns that have been idle for ten minutes. Uses less than a second
apart count as one, up to three, because they can be stages of one query.

The cost: a new working set becomes resident only at its second or fourth scan, and is read from the disk until then. Unit tests cover both policies; their effect on the p99 of a query mix is unmeasured.

## Threads

Downloads took up to 512 threads, and each session two. Downloads are now tasks on a thread for every four cores, and 16 threads read the disk. A session is a task, and has
a thread only while it runs a request. Connections for requests are limited to 1,024.

A wrong guess: the wait for a read first had the coordinator's short limit for a first attempt. With a slow store that aborted scans
that were making progress, so the limit is now at least 5 s.

## What was lost

Nodes no longer download tables before a scan needs them. During an outage of the object store, a scan of a column that the node has never read fails.

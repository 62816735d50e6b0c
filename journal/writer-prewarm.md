# Prewarming a new writer

## Problem

On 20 million loans, a standby took 26 s to reach 90% of the previous rate, because it filled its buffers one miss at a time.
The target is 15 s.

## Options

| Option | Verdict |
|---|---|
| A standby that replays WAL into its buffers | Needs a running server and promotion, where a standby is now only a launcher. Not built |
| `pg_prewarm`'s worker with a shipped list | One process, which read 311 MB/s after the write mix: about 15 s for this ledger. Not built |
| Several loaders, and a list of 64-block bitmaps in the object store | Chosen |

The list does not go through the WAL, because every shard would keep and upload its own copy.

## First result

The target was still missed. In the one run that finished, the first commit came after 2.7 s. The rate was 45% of 62,100/s after
15 s, and peaked at 87% after 24 s. A test shows that the listed pages are loaded, but this run shows no gain over the earlier 26 s.

The two figures are not comparable: in between, storage nodes changed from caching pages to caching objects as stored, and a page
scan took 2.4 to 3.8 times stock's time in the same sitting.

The change's own gain is unknown. A pair of runs with `writer.prewarm_workers` at 8 and at 0 was cut off by too short a timeout, before
either printed its rates. The loaders of the first were still running then. That comparison, and a profile of the storage nodes
during it, are the next steps.

## The cause

A profile of a failover on 8 vCPUs, with 5 million loans, showed the loaders' reads at 15% of the CPU time. The thread that
moves buffers into huge pages had fallen behind them, and with 192 clients it was still working after they had finished. Each page that it
collapsed was by then mapped by the backends, so the kernel unmapped 512 small pages from each of them and copied the data. Until then,
every backend took a fault for each buffer that it touched.

Now the loaders first collapse as many buffers as the list has pages, in parallel and 32 MB in each call, and only then read.

| 8 vCPUs, 48 clients | Seconds to 90% in two failovers |
|---|---|
| No prewarming | 18; 23 |
| Prewarming as before | 16; 11 |
| Collapsing first | 12; 9 |

The variants ran one after another on a noisy machine. On 32 vCPUs and 20 million loans, four failovers took 25, 10, 12 and 10 s, with
other changes too: faster page decoding, a larger `transaction_buffers`, and a list without pages that were used once. The first came after
eight minutes of writes, and stayed between 72 and 88% from second 12 to 24. It was not profiled.

Two costs remain. Storage nodes spent 8 to 17% of the machine on hydrating stripes that the writer was about to cache. And with 24 clients for each
vCPU, their single-page misses took 21% against the loaders' 8%, so recovery took 26 s with and without the change. Limiting misses during
prewarming was not built, because it would delay a skewed workload, which warms fastest through its own misses.

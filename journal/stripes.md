# Stripes on scan nodes

## The problem

A scan node was a private second store. It downloaded every image of a table before any pruning, indexed every row, never adopted a newer
image, and kept every version since the oldest snapshot. On empty nodes, one day of 150 million rows took 3.0 s and 921 MiB, as much as all
of them. One open snapshot grew a table from 194 to 1,417 MiB.

## Rooflines

A stripe has about 300,000 ledger rows, so 2 TB are 20,000 stripes of tables. An aggregate reads about 7 bytes a row in memory, and 5 in
Parquet. These are estimates for a node with 16 cores, not measurements:

| Tier | Limit | 300 million rows | One day, 3 stripes |
|---|---|---|---|
| Memory | 125 GB/s; the kernels take 0.8 core-seconds | 17 ms; 52 ms | 1 ms |
| Local disk | 3 GB/s | 0.5 s | 2 ms |
| Decoding | 5 ns a value, 3 columns | 0.3 s | 3 ms |
| Store, bandwidth | 3 GB/s, which takes 200 MB in flight at 65 ms | 0.5 s | 2 ms |
| Store, latency | A round of requests takes its slowest one, up to 100 ms | | 0.5 s allows four rounds |
| Log files | Storage images a stripe after 8 MiB of changes, so evenly updated stripes average 4 MiB, or 30,000 updates | 4 GB | 12 MB |

So a selective cold query is limited by its rounds, and must not read the log of the stripes that it excludes. A cold scan of a table with
scattered updates is limited by the log, which is about three times as large as the columns that it needs.

## Decision

Each stripe is divided at an LSN of its own. The *base* below it is a function of the files alone. The *tail* above it needs no base, because
deletions are logged by tuple address. Five problems then have one mechanism:

| Problem | Solution |
|---|---|
| Starting | Every boundary is the manifest's covered LSN, and every base is closed |
| Adopting an image | Raise the boundary to its LSN |
| Evicting a tail | Raise the boundary to the covered LSN |
| A lost local file | Raise all boundaries to the applied LSN; bases then read the last records from log nodes |
| An old snapshot | A copy of the table whose boundaries are its LSN |

It replaced a second log subscription for each load, a WAL backlog on disk, copies of dropped images and the reload for old snapshots.

## Options rejected on paper

| Option | Why not |
|---|---|
| Tail segments for each stripe | Each scan seals the open segment. With 1,000 updated stripes and 30 scans a second, that is 30,000 segments a second of about one row each. The tails of a shard's stripes share segments instead |
| Raw WAL in memory since the covered LSN, and a rebuild for each rebase | Every change of an open stripe would be applied and stored twice |
| A boundary by commit LSN | It needs no outcomes for pending rows. But a transaction that loads or updates a whole table would stay in the tail until it ends, and a starting node has not seen the earlier records of running transactions |
| Applying a deletion by its commit LSN | A failed speculative insertion frees its address before its transaction ends, so the late commit would delete the next row there. A base takes only the deletions whose *record* is above its boundary |
| Keeping an undo log that is thinned to the announced LSNs | No stripe could be rebased above the oldest of them. A frozen copy that shares segments keeps the same versions and delays nothing |
| Deletion vectors and columnar tails from storage nodes | They would replace the replay below with reads of the needed columns. They are also a second encoding of each change, a new file format, and 1,200 rows a stripe for each flush. Not built; see the limits |

## Mistakes

- The simulation found this at seed 15. A scan excluded a stripe's image by its statistics and waited only for the logged rows. A newer image
  arrived before the load started, and held those rows. A waiter now names the image that it has excluded.
- I expected append-only tables to have no log worth reading. Vacuum freezes each of their stripes, which is too little for a new image,
  so every stripe would have had one. Manifests now say, for each stripe and log file, whether rows were inserted or deleted, and hold the
  bounds of the inserted ones.
- Frozen views were not compacted at first. A shared segment can hold five versions of each row, so three snapshots of 50,000 rows kept
  329,456 dead ones.
- Chunks were first sorted by file name, which is not LSN order in a branch.

## Measurements

The machine was shared and had a load average of 80 to 130 on 32 cores, and the builds had no LTO. Each figure is from one or two runs, so only
large differences count. The store's latency was 30 to 100 ms.

Empty node, 4 million loans with 400,000 scattered updates in log files:

| Step | One day | All loans |
|---|---|---|
| Stripes, with whole images and no pruning of them | 1.96 s, 2.1 core-seconds | 2.6 s, 3.8 core-seconds |
| Also image statistics and column ranges, and outcomes by position | 0.28 and 0.36 s, 0.12 and 0.16 | 0.62 and 0.88 s, 0.67 and 0.86 |

Finding each change's outcome by binary search was 29% of the first row's profile, and the function that did it is 2% of the second's. A third
of what remains is the kernel zeroing new pages.

Ingest spent 25% of its profile in a binary search for the deleted row's address. The search now starts at an interpolated index. Its gain was
not measured.

`bench.scans stripes`: 10 million loans, about 3.5 million updates in two minutes (40,000 a second were offered), five scans a second and one
open snapshot. Both builds ran at the same time, and the second was the first row of the table above.

| | Whole tables | Stripes |
|---|---|---|
| Core-milliseconds a scan, without updates | 32.9 | 31.0 |
| The same with updates, including ingest and compaction | 65 to 81 | 77 to 100 |
| Table memory after each sixth, MiB | 176, 264, 323, 372, 433, 467 | 205, 308, 361, 374, 379, 385 |
| Slowest scan beside the snapshot, and after its end | 229 and 435 ms | 559 and 3,921 ms |
| The old snapshot's scan | 74 ms | 110 ms |

I did not find the cause of the 3.9 s. In two later runs on 4 million loans, in which every stripe was rebased three times, the slowest of 695
scans took 190 ms, and none of the second run's 334 read from the object store.

## Limits

- A cold scan of all rows replays every logged change, at under 2 core-microseconds each. For 300 million evenly updated loans, that
  extrapolates to about 50 core-seconds and 4 GB. Columnar tails from storage nodes would remove it.
- A rebased stripe loses its value indexes until four more lookups have built them again.

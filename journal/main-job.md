# The main job before and after stripes

`bench.main_job --short --check none` ran on an idle 32-vCPU machine, alternating with 5f2ef75, three times each. Cells are p99 in ms.

| Build | All scans | Selective | Selective, first 20 s | Joins | Commits beside scans |
|---|---|---|---|---|---|
| 5f2ef75 | 198 (busy host); 122; 133 | 66; 45; 46 | 59; 44; 44 | 318; 155; 174 | 5,722; 8.8; 30 |
| 648ad07: stripes | 135; 134; 150 | 75; 54; 88 | 225; 159; 243 | 158; 164; 182 | 8.9; 28; 45 |
| 5f2ef75, an hour later | 143; 117; 124 | 63; 44; 45 | 63; 49; 45 | 184; 140; 163 | 29; 9.6; 9.2 |
| 4a49fb6: also column ranges, deterministic order and error masks | 215; 211; 223 | 118; 127; 130 | 315; 309; 323 | 237; 234; 240 | 12.7; 9.3; 14.7 |

**On data that fits in memory, the scan p99 rose 1.74 times.** The medians rose by less than 8%, except that of windows, by 16%. The tail stays
at 0.9 to 1.4 million rows instead of 29 million, and a scan node takes 1.6 GB instead of 2.1.

## Causes and changes

Unless a row says otherwise, its figures are from single runs of `--short` on a machine with a load average of 60 to 160 on 32 cores. The
changes were not timed separately, except the allocator's.

| Evidence | Cause | Change |
|---|---|---|
| A node had 448 MiB before the first scan, and 1,479 MiB 20 s later | A stripe that was rebased before any scan stayed closed | While under half of the table memory is in use, a rebase loads all columns. A node then had 1,410 MiB before the first scan |
| The code | Deterministic order reads tuple addresses, and neither rebases nor warming loaded that column. So each rebase made the next tie-break read and decode it | Both treat it like an attribute |
| Scans waited 3.9 s for the log at the median and 8.1 s at most, while each node got 0.65 cores | Ingest had the weight of one worker among dozens. It verified and decoded each commit five times, and each batch woke all waiting scans, which then took the shard's lock in turn. This may also be the 3.9 s stall in [stripes](stripes.md) | One decoding, a waiter list by LSN, and workers at nice 10. The weight counts only within the node's scheduling group |
| The code | The benchmark moves running nodes to 10 cores, where each kept 32 slots. The kernel, and not the scheduler, then chose among queries | Slots follow the affinity |
| `unreconciled_loans` spent 38 and 40 ms in a row plan that it always abandons | It is 1.7% of the queries and the slowest, so the p99 is near its median | After two abandoned trials in a row, a statement switches at its first review. One execution in 32 gets a full trial |
| The kernel took a quarter of the scan nodes' CPU time | The allocator returned a join's memory after 2 s, and the next one faulted it in | 20 s on scan nodes |
| The code | One long snapshot kept the floor 45 s behind, although it had its own view. At 40,000 updates a second that is 1.8 million dead rows | It trails by 5 s |

300 queries of the mix, on two scan nodes:

| Free pages stay | Arenas | User s | System s | Page faults | Resident MiB of a node |
|---|---|---|---|---|---|
| 2 s | 16 | 14.4 | 5.1 | 338,000 | 1,217 |
| 30 s | 16 | 14.9 | 2.2 | 32,000 | 1,487 |
| 10 s | 4 | 15.0 | 2.7 | 63,000 | 1,251 |
| 2 s | 4 | 15.4 | 2.5 | 176,000 | 1,194 |

Four arenas were rejected without a measurement, because 64 workers would contend for them.

Wrong guesses:

- That a rebase must keep value indexes. Four lookups rebuild them, so at one lookup a second and one rebase in 150 s, 3% of the stripes lack
  one. It was not built.
- That the scans which fell back with "no table descriptor in the log" had met a fault. A reader's locks do not stop `TRUNCATE` or `VACUUM FULL`
  on the writer, and a scan node drops the old relation at that commit. The message now says so.

## After the changes

One run each on a 32-vCPU machine, without LTO and without the allocator's change. Cells are p50 / p99 in ms.

| Run | All scans, p99 | Selective | Aggregates | Joins | Windows | Freshness wait |
|---|---|---|---|---|---|---|
| `--short`, with 11% of the CPU time stolen | 156 | 14 / 57 | 25 / 92 | 54 / 297 | 64 / 230 | 1.7 / 9.6 |
| 20 million loans, 300 million payments, 8.4 queries a second for 120 s | 1,357 | 18 / 1,551 | 64 / 626 | 271 / 1,424 | 207 / 2,304 | 1.2 / 12 |

In the short run, the selective p99 of the first 20 s was 71 ms. The heaviest templates had medians of 80 to 116 ms, which is operator time.

The large run used `--clients 80 --retention=30s` and disk caches of 9 GB for storage nodes and 3 GB for scan nodes. Loading took 495 s. It kept
39,935 commits a second, with a p99 of 136 ms before the scans, 265 ms beside them and 9 ms afterwards. The two scan nodes used 0.8 to 1.1
cores without queries, and 4.5 to 6.0 with them. The tails had 2.3 to 3.2 million rows.

**It started cold.** A node had 3.3 GB before the first scan, 8.8 GB after 30 s and 9.9 GB at the end, and the selective p99 of each 30 s was 3,770,
661, 364 and 452 ms. The scan nodes had logged eight warnings, whose text was not kept. That is one for each shard of each node, so the likeliest
cause is a restart from the manifest, after the bulk load had outrun them by the retention of 30 s. A load of 1.5 million rows did not
reproduce it. A restart now keeps the columns of open images, and the run was not repeated.

A second run on that data, after a restart of the cluster, had the update of every loan as its first event. It was ended after 400 s without a
report, so the events are unmeasured at this size. The update is now the last event.

## Beside the release

The same command on an idle machine, alternating. Steal time was at most 0.9%. Cells are p99 in ms.

| Build | All scans | Selective | Joins | Windows | Freshness wait | Commits before scans | Beside them | After them |
|---|---|---|---|---|---|---|---|---|
| 5f2ef75 | 168; 122; 121 | 48; 50; 43 | 227; 166; 170 | 266; 133; 121 | 20; 19; 14 | 8.9; 7.4; 357 | 56; 9.4; 10.0 | 9.2; 13.9; 8.5 |
| 56976f1 | 80; 74; 69 | 37; 37; 37 | 106; 109; 98 | 91; 81; 75 | 6.3; 5.8; 6.1 | 906; 7.5; 5.1 | 6.2; 7.0; 5.6 | 5.6; 5.4; 5.2 |

The median scan p99 is 0.61 of the release's. The run does not separate the changes above from those of the [operators](operator-copies.md) and the
[server](optimized-server.md). The writer's anonymous memory rose from 790 to 2,220 MiB; the suspect is `private_huge_pages`. The slowest join still takes
about 300 ms, always in the first 20 s. Both builds stalled commits once after the load.

## Cold scans of whole tables

These figures, for `delinquency_by_dealer` on 100 million loans at de66456, describe the design that stripes replaced.

From empty disks, the same query reads 3,175 MiB of Parquet. DuckDB takes 428 ms on these files in the local page cache.

| Each scan node has | First scan, ms | Median of the next three, ms | Resident MiB |
|---|---|---|---|
| Enough memory | 3,568 | 338 | 1,085 |
| 190 MiB for tables | 3,604 | 56 | 499 |
| 190 MiB, and no disk | 4,545 | 1,655 | 598 |

`cold queries` ran once more at a2d5190, with 30 million loans, on a host that withheld CPU time. First scans took 1.9 to 2.5 s, and later ones without
a disk 354 ms, beside 201 ms for DuckDB. At 14,015 commits/s, the mean speedup was 2.2, and that of `reconciliation` **0.7**. The cache made the
three eligible queries 0.6, 2.1 and 1.8 times as fast. **Neither run shows that bandwidth, and not latency, limits a cold scan.**

## Warming, kernel slices and pruning, on 80 million rows

`--short --check none --loans 10000000 --payments 70000000 --clients 200 --seconds 60 --retention=1m`, alternately on an idle 32-vCPU machine, at 20 queries a second. Cells are p99 in ms.

| Build | All scans | Selective | Aggregates | Joins | Commits before scans | Beside them | After them |
|---|---|---|---|---|---|---|---|
| 40adfae | 160; 168; 170 | 87; 93; 77 | 121; 109; 116 | 206; 263; 276 | 698; 4.8; 7.6 | 14; 44; 30 | 6.0; 8.7; 10.5 |
| bfbec0b | 184; 139; 179 | 84; 70; 80 | 116; 102; 104 | 403; 187; 257 | 5.6; 5.7; 5.8 | 14; 6.3; 8.1 | 9.3; 6.2; 6.8 |

**The scan p99 did not improve:** its median rose by 7%, and the ranges overlap. Commits beside scans were faster, but the host also withheld less time in two of those runs.

## 0d27e93 beside the release

`--short --check none`, alternately on an idle 32-vCPU machine. Steal time reached 4.4% and 2.6% in the first pair, and 1.1% afterwards. Cells are p99 in ms.

| Build | All scans | Selective | Joins | Windows | Freshness wait | Commits before scans | Beside them | After them |
|---|---|---|---|---|---|---|---|---|
| 5f2ef75 | 172; 124; 124 | 70; 38; 45 | 260; 165; 190 | 336; 121; 130 | 30; 15; 15 | 232; 6.7; 11 | 767; 187; 9.7 | 12; 85; 24 |
| 0d27e93 | 74; 71; 79 | 30; 25; 23 | 106; 90; 99 | 128; 78; 96 | 6.0; 5.3; 5.8 | 5.7; 4.8; 65 | 246; 9.6; 6.1 | 8.4; 5.0; 5.9 |

The ratio of the scan p99, 0.60, is that of 56976f1. Only the selective class has gained since, from 37 ms.

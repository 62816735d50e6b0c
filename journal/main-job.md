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

There are two effects, and neither cause is confirmed by a profile:

- The first 40 s are cold. A stripe that is rebased before any scan stays closed, where the old nodes kept every row that came from the WAL.
  A rebase also drops value indexes. Loading a stripe's first image while memory is free is the next thing to try:
  `experiments/first-image-warming` has a draft that was never compiled.
- Joins and windows stay at 215 to 245 ms when warm. That appeared after 648ad07, so the suspects are the sorts and tie-breaks of deterministic
  scans, and the deferred columns.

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

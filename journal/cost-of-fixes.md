# What the fixes since d61702b cost the main job

Each bug's entry has its own cost. This one checks their sum on the benchmarks.

## Queries that left the scan nodes

None, between d61702b and 76fd4cda, with `lakeshared.columnar = auto`.

| Queries | Method | On both commits |
|---|---|---|
| The analyst mix's 49 templates | `EXPLAIN ANALYZE` of one drawn query each on a reader, with 1 million loans and 3 million payments | Equal counts of columnar scans, row paths and rows in the backend. Six templates use pages at that size |
| The lending sets' 130 queries | `bench.lending_suite --loans 50000 --runs 1` | 129 are columnar, with equal rows in the backend |

Other shapes did leave them, such as [a join whose local input has a filter that can fail](bug-local-input-error.md).

## The short form

    build/venv/bin/python -m bench.main_job --short --check none

Three series alternated two release builds each, on an otherwise idle 32-vCPU AMD EPYC machine. Cells are the p99 in ms of three runs. No query or check failed.

| Series | Commit | All scans | Commits before the scans | Beside them | After them |
|---|---|---|---|---|---|
| 1 | d61702b | 89; 74; 73 | 5.8; 4.5; 5.4 | 6.5; 6.3; 5.7 | 5.4; 12.2; 4.7 |
| 1 | c240e635 | 68; 72; 68 | 4.6; 4.8; 4.3 | 5.3; 5.7; 5.1 | 5.3; 5.0; 4.0 |
| 2 | c240e635 | 116; 71; 80 | 4,254; 4.5; 5.2 | 4,871; 5.3; 7.0 | 4.7; 4.6; 6.2 |
| 2 | c6fef014 | 73; 73; 72 | 7.8; 5.3; 4.8 | 6.2; 5.9; 6.5 | 4.3; 5.2; 5.9 |
| 3 | d61702b | 132; 73; 76 | 5,414; 65; 6.2 | 5,078; 5.8; 6.8 | 5,324; 4.1; 5.5 |
| 3 | 71dbb0e9 | 77; 80; 73 | 4.9; 7.5; 4.8 | 6.2; 5.9; 6.2 | 5.2; 4.6; 5.1 |

In the first runs of series 2 and 3, the vCPUs waited 366 and 519 s for their host, against at most 10 s in every other run, so they compare nothing.
c6fef014 adds the [pacing of loads for scan nodes](bug-wide-load.md). It loaded the ledger in 35 to 37 s, and c240e635 in 30 to 38 s.

No cost exceeds the spread between runs. No fix was meant to gain speed, and c240e635 differs as much from itself between the series as from d61702b.

# Join tables

## Problem

One thread of each node indexed a build side, in chains of row pointers, and the probe followed a slot, a chain and a column
to three different cache lines. `collections_by_dealer` took 0.75 times DuckDB's CPU time, where the target is 0.5.

All figures are from a 32-vCPU virtual machine with a load average of 50 to 170, on 8 of its cores. They are CPU times from
alternated runs unless stated, and differences below 20% mean little.

## Changes

`cargo run --release -p lakeshared-engine --example ledger 40000000 8 collections`, CPU ns for each loan, two runs each:

| State | ns | Fastest elapsed ms |
|---|---|---|
| Chains, one thread | 13.4, 13.6 | 113, 150 |
| Rows sorted by key on all threads, key filter on the scan, and a new aggregator from the same hour | 8.9, 8.9 | 56, 64 |
| No distinct step, block loads in groups, vectorized appends | 3.8, 3.5 | 26, 35 |

Those two steps were not separated further. Single changes, through SQL on two scan nodes:

| Change | Query | Before, CPU ms | After |
|---|---|---|---|
| Key filter before the first operator | TPC-H Q17 at scale factor 1 | 48, 54 | 26, 30 |
| The same | Q8 | 43, 47 | 36, 37 |
| The same | Q4, Q21 | 27–31, 137–155 | 26–28, 141–144 |
| Text keys indexed by hash on all threads | 4M rows joined with 1M | 2,540 (2.9 times DuckDB's elapsed time) | 1,210 (1.1 times) |
| The same for UUID | The same | 1,780 (3.2 times) | 1,180 (1.3 times) |
| Four hashes compared at once, and a prefetch 24 rows ahead | The same with sparse 64-bit keys | 377, 370 | 274, 260 |
| Scattered text of build rows copied once for each batch | `max(length(text))` over that join | 1,323, 1,210 | 682, 713 |

The presence test alone, in ns for each row over 4M keys, as the range of four runs:

| Loop | Sorted keys | Random, range 2M | Random, range 20M |
|---|---|---|---|
| Left to the compiler | 0.95–1.6 | 1.5–3.2 | 2.0–17 |
| Explicit 16-lane gather | 0.86–1.3 | 1.6–2.9 | 13–16 |
| Vector arithmetic around scalar loads | 0.77–1.8 | 1.2–2.1 | 2.3–5.9 |
| Permutation of 16 blocks in registers, else gather | 0.24–0.78 | 1.5–2.6 | 0.8–7.0 |

The product uses the permutation and falls back to scalar loads.

## What failed

- Prefetching a batch's scattered datums without copying them gained under 10%. The misses came back in the operator, probably
  as TLB misses.
- The first key filter trusted its estimate, the density of the keys within a morsel's zone map. TPC-H uses a quarter of its
  order key range, so a join that keeps every row looked selective. A filter that keeps over three quarters now pauses.
- Right semi joins first aggregated the matching keys and joined them back. A flag for each build row replaced that. Q4 went
  from 0.76 to 0.40 times DuckDB, between runs at different machine loads.

## Not built

- A shared table with atomic inserts. Sorting needs no atomics and keeps sorted input sequential. Unmeasured.
- A right join in one pass. The unmatched rows are known only after every node has finished, and the rewrite to two joins
  reuses hedging and partitioning unchanged. It costs a second pass over the probe side.

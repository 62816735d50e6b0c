# One vector representation for the scan engine

## Problem

In-memory DuckDB 2.0.1 needs about 18 ns of CPU per row for `delinquency_by_dealer`. A fused loop
over 2-, 4- and 1-byte columns needs 2.8 ns. The engine should come close to that loop, for any plan,
with PostgreSQL's exact semantics.

## Options

| Option | Assessment |
|---|---|
| Kernels for each combination of stored widths | Unmeasured. Four widths for each of a key and three sums is 256 copies of one loop |
| Compile each query to machine code | Unmeasured. It adds a compiler and its latency to queries that take 5 ms |
| Decode to `i64` vectors that carry bounds | Chosen. Words, scaled numerics and dictionary codes share every kernel |

Only tests against constants read the stored codes, since they often decide that nothing else is
read. Bounds replace per-row checks: if the corners of the operands' ranges do not overflow, no row
does. They also size the dense group array and limit how long a 64-bit sum is safe.

A scaled vector can carry a display scale for each row. Without that,
`sum(CASE WHEN .. THEN amount ELSE 0 END)` would need arbitrary precision, because the branches have
different scales.

## Measurements

The `ledger` example with 6 million rows and one thread, in ns per row. The machine was heavily
shared (load average about 50 on 32 vCPUs), so each figure is the fastest of 63 runs in three
alternating rounds; medians were up to twice as high. Differences below about 10% are noise. Each
line adds one change to the line above, except for the rejected ones.

| Change | delinquency | aging | monthly | reconciliation | Outcome |
|---|---|---|---|---|---|
| First version, batches of 4,096 rows | 2.7 | 6.8 | 2.9 | 1.4 | |
| Batches of 1,024 rows | 4.8 | 8.2 | 3.2 | 1.8 | Rejected |
| Batches of 2,048 rows | 2.9 | 6.5 | 2.8 | 1.4 | Rejected |
| Gathers without bounds checks | 2.8 | 6.5 | 3.0 | 1.3 | Removed later |
| Prefetch the next batch's codes | 2.6 | 5.8 | 2.6 | 1.2 | Kept |
| `CASE` borrows its constants | 2.7 | 7.0 | 2.7 | 1.1 | Kept for many threads |
| Translate small dictionaries by a shift | 2.5 | 5.0 | 2.5 | 1.2 | Kept |
| `date_trunc` from the zone map, without decoding | 2.7 | 5.5 | 2.4 | 1.2 | Kept |
| Batches of 8,192 rows | 3.4 | 5.6 | 3.1 | 1.3 | Rejected |
| Cheaper key hash, results built a column at a time | 2.3 | 5.4 | 2.2 | 1.2 | Kept |
| List the periods within the morsel's bounds | 2.7 | 6.1 | 4.6 | 1.2 | Replaced |

Borrowing constants cannot help one thread. With 16 threads it lowered `aging_by_region` from 11.4
and 10.5 to 10.2 and 9.6 ns: every batch had cloned one shared dictionary pointer for each branch.

## Wrong guesses

- Batches that fit the first cache level were expected to win. Each batch costs over a microsecond
  in allocations and dispatch, which outweighs that.
- Removing bounds checks was expected to speed up gathers. It made no difference, so the unsafe code
  went.
- Listing periods was meant to help unsorted timestamps, and doubled the time for sorted ones: a
  batch inside one month inherited two months from its morsel and lost the single-group path. Using
  the batch's own bounds fixed it. In one later set of rounds, the figures were 4.3 before the list,
  6.9 with it and 2.8 with the fix.
- `num-bigint` allocates for every value. `dashu-int` keeps 128 bits inline, which lowered a sum of
  numeric quotients from 729 to 341 ns per row (four threads, one run each). That is still the
  slowest operation, because a quotient with 16 decimals rarely fits 64 bits.

## Checking the tests

Twelve bugs were seeded one at a time. The random plans and recorded PostgreSQL results found nine.
The other three were in the ranked join index, the truth table and join chains that span batches,
which random inputs rarely reach. `access_paths.rs` was written for them and finds all three.

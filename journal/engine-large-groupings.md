# Groupings with millions of groups

## Problem

With 20 million rows and 8 threads, a sum for each of 12 million keys took 390 ns of CPU for each row
(including the conversion of all results), and `count(DISTINCT)` took 249 ns. Each thread's table grew far
beyond the cache, and the merge gathered about 30 rows at a time from each chunk, at the fixed cost of
a whole batch. Nothing spilled.

## Design

Thread tables are bounded, and are bypassed when they find few duplicates. The merge sorts each chunk
by partition and copies a partition's rows together. One dense integer key is partitioned by range, so
that each partition fits the dense aggregator.

CPU in ns for each row, as the range of three alternating rounds at a load average of 190 to 375 on 32
vCPUs. Each "without" column disables one path.

| `ledger` query | All | Without bypass | Without ranges | Without dense slots |
|---|---|---|---|---|
| `other_many_groups`: 12 million random keys | 35–41 | 94–209 | 68–70 | 63–83 |
| `other_distinct` | 22–24 | 73–94 | 52–54 | 45–48 |
| `other_sorted_groups`: 4 adjacent rows in each | 14–15 | | 24–27 | 45–48 |
| `other_two_keys`: nearly every row a group | 88–93 | 163–186 | | |

Earlier steps, one run each:

| Change | Query | Before | After |
|---|---|---|---|
| Hash scaled numerics in a vector pass, vectorize bounds, skip a node's merge if a sample has few duplicates | `other_two_keys` | 293 | 147 |
| | `other_many_groups` | 65 | 40 |
| Hash keys by column, size merge tables in advance, store a key before knowing that it is new | `other_two_keys` | 138 | 83 |

## Spilling

The merger first spilled by itself, into 32 hash buckets that it merged recursively. Then the exchange
for large joins learned to partition and spill any intermediate rows. The final merge now gets inputs
that fit, and a node needs only to pass its partial results on when memory is short, so the merger's own
spilling was removed. It was never timed. The cost is that a node can send a group once for each flush.

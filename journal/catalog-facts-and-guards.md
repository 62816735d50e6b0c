# What a pushed-down plan may assume

## Catalog facts newer than the snapshot

**Problem.** PostgreSQL plans with the newest catalogs and reads rows with an older snapshot. After `UPDATE accounts SET code = id`
and `SET NOT NULL`, an older snapshot's `GROUP BY code, region` returned one row instead of three: the unique, now non-null
`code` was taken to determine `region`. The only check was that the index existed in the snapshot.

Listing every catalog read of the planner and the translator gave these siblings. Each has a test that fails on f88bc2b.

| Fact | How it was newer |
|---|---|
| Index validity | A failed `CREATE UNIQUE INDEX CONCURRENTLY`, later reindexed. An index `ON ONLY` a parent, later completed |
| Partition membership | A table with duplicates was cleaned and attached to a parent with a unique index |
| Partition bounds, and columns | On a reader, DDL does not wait for an open cursor. A rescan pruned with the new bounds, or looked up a dropped column |

| Option | Result |
|---|---|
| Reject a plan if any catalog row of its tables is newer than the snapshot | Not built. A `GRANT` would send a 20-minute report to pages |
| Stop using constraints | Not built. It gives up dependent group keys, worth up to half of a query's time ([figures](pushdown-subqueries.md)) |
| Read each fact again with the query's snapshot | Chosen |

The check moved from executor start to the scan's first use, and repeats after a relation cache invalidation. The unused
scans inside a row path, one for each partition, now skip it.

**Not fixed, because it is PostgreSQL's.** With `ADD PRIMARY KEY USING INDEX` in place of `SET NOT NULL`, the row path also returns
one row: PostgreSQL drops group keys that a primary key determines. The differential test's migrations therefore add no primary key.

## Guarded constants

**Problem.** Expressions without columns are evaluated before the scan. `f.max_id = 'all' OR id < f.max_id::int` raised the cast's error.
So did any failing subquery behind `OR`, `AND` or `FILTER`.

| Option | Result |
|---|---|
| Leave guarded constants to PostgreSQL, as was done for `CASE` | Not built. Every condition after the first is guarded, so `state = 'TX' AND dealer_id = (SELECT ...)` would lose its pushdown |
| Catch the error in a subtransaction | Used where no subquery must run. A subquery's executor state would outlive the resources that the subtransaction releases |
| Run the subquery in a second executor state | Not built. Its side effects and CTEs would repeat |
| Ask the scan nodes whether a row reaches the constant | Chosen |

A constant without a value becomes an expression that raises a private error. A *probe* runs the smallest part of the plan that
contains it, and usually fails at the first batch. PostgreSQL then computes the value. If the probe succeeds, the scan runs without the
value, so the guarded case stays columnar too. The cost is one round trip for each subquery, or one more scan if no row needs it.

The first version crashed both scan nodes: no function had had zero arguments before. Two test cases were wrong about PostgreSQL. It
evaluates a stable function while it estimates, and tests `id = 0` after a condition that is written later, so it raises those errors itself.

## Row counts under row security

Scan nodes skip blocks by the bounds of all values, so `Tail Rows` and `seq_tup_read` let a user find a hidden value by bisection.
Not skipping by the user's conditions would slow every query under a policy, so the counts are withheld instead. Timing still
differs, as it does for an index scan with a leakproof condition. The scan of a single partition had not been marked as being under
its parent's policy at all.

## The regression suite on three scan nodes

With three nodes and compaction, the suite showed no wrong value. Results changed only where they depend on the order of an inheritance
tree's or a partitioned table's rows, and those statements differ from run to run. With 64-block stripes, `FETCH ABSOLUTE -1` on an
unordered cursor changed too. The test uses 512-block stripes, which keep `tenk1` in order; the differential test covers split tables.

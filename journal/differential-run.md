# The long differential run with nested queries

## Problem

The planner was rewritten for subqueries and join order after the first run of a million queries, and
only about 62,000 queries had run since.

## Method

Commit 812a59a, `DIFFERENTIAL_ROUND_COUNT=12 DIFFERENTIAL_QUERIES_PER_STEP=400`, with first seeds
100000 + 1000 i + 100 j for i below 12 and j below 3, on twelve 8-core machines. 32 of the 36 runs
finished within 12 minutes, with 1,843,200 queries. The other four (i = 5, and one with i = 4) were stopped.

## Differences

Four rounds were replayed, and their queries run on the page path with other planner settings.

| Seed | Pages | Columns | Cause |
|---|---|---|---|
| 108005 | No row | One row | `GROUP BY 1, ROLLUP (2)`, where both columns are the same expression. PostgreSQL 17 feeds that aggregation to a merge join as if it were sorted, and the join ends early. With `enable_mergejoin = off`, pages give the columnar row |
| 101108 | No error | An interval total overflows | An incremental sort below `LIMIT` never reaches the group. With sorts disabled, pages raise the same error |
| 104203, 110105 | An error in a `DISTINCT` or grouping expression | No error | The row plan sorts by the expression below the join, so it evaluates it for rows that the join drops. With sorts disabled, pages raise no error |
| 111202 | Invalid integer text | An interval total overflows | Not replayed. The query has both a failing cast and a sum, and either error can come first. The generator does not list the overflow as possible for an interval aggregate |

The first guess for 108005 was a runtime join filter that drops a build row. Each join of the query agreed
on both paths when run alone, and the row plan's `EXPLAIN ANALYZE` showed the merge join reading 3 of 10 rows.

## Decision

Nothing changed in the product. The comparison was not relaxed either: five reports in 1.8 million queries
are cheap to read, and allowing more differences in errors would hide real ones. A long run can therefore
fail for one of these causes.

## The run with large tables

The test missed a wrong display scale in top-N, for two reasons. Its tables had at most 3,000 rows, which is less than one
batch, and it ignored the scales of outputs under `LIMIT`, since tied rows can differ in them. One round in seven now queries 20,000
to 260,000 rows with a unique tie-breaker, two thirds of the time within 4 or 16 MB. The generator also gained the kernels that it
lacked: numeric powers, logarithms and chained quotients, bit operators, `date_bin`, enum labels, float variances, regressions and `array_agg`.

Commit 7c16b8e, `python -m harness.differential --seconds 540 --processes 12` on eight 8-core machines, with the first seeds 450000 and
920000 to 980000 in steps of 10000. Of 1,100,933 queries, scan nodes answered 1,006,660, and 28,303 used a large table. Twenty rounds were
still in their 400 large queries three minutes after the deadline, and their sessions were terminated. A round now has at most 100.

| Seed | Pages | Columns | Cause |
|---|---|---|---|
| 450012, 450035, 950026 | An error in `ln`, `power` or `width_bucket` | No error | The row plan sorts by the expression below the join, as above |
| 980077 | Three rows with a NULL key from `DISTINCT ON` | One | `GROUP BY 1, ROLLUP (2)` of one expression is taken as sorted, as above |

Each was replayed. With sorts disabled, pages raise no error and return as many rows as columns.

After later changes to aggregation and scheduling, 268,655 more queries ran at commit f0f6da0, with no wrong value. Seed 1000012 overflowed an
interval total below `LIMIT` only on columns. As with 101108, pages raise the same error once they reach the group, here without the `LIMIT`.

The small tables have few distinct values, so it rarely tests a last digit. `tests/test_decimals.py` does: it found the wrong scale and
[the two rounding and scale faults of the limb kernels](decimal-vectors.md#limbs).

## Scripts

No generated query found that [`GROUP BY` split its groups](bug-split-groups.md): each returned its keys unchanged, and the bug also needs
a unique index. Nor could one statement's unordered rows show a lost order, a call count or a parallel write. Each round now ends with
scripts of several statements. The first version again missed the split groups, because it used the tables without a primary key.

`python -m harness.differential --seconds 150 --processes 1 --queries-per-step 12`, with the programs of commit f587a07:

| Script | Runs | Differences |
|---|---|---|
| Expressions over a group key | 140 | 34 |
| Sorted rollup | 35 | 5 |
| Sorted view | 35 | 11 |
| CTE with ties | 70 | 1 |
| Volatile function | 105 | 7 |
| Parallel write | 35 | 17 |

Two rounds also failed. With the fixes, 324 scripts from other seeds had no difference.

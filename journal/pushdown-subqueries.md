# Whole queries on scan nodes

## Problem

Only tables, equijoins and one aggregation were pushed down. At TPC-H scale factor 1 the geometric mean
was 1.85 times DuckDB's time. The slowest queries ran a subquery in PostgreSQL (Q17 42x, Q2 13x, Q16
12x), or followed PostgreSQL's estimate for a composite key into index lookups (Q9 29x).

## Where to decorrelate

| Option | Result |
|---|---|
| Rewrite the query before planning | Not built. The row path must be the plan of the original query, since it decides about errors, and two plans cannot share one range table and parameter list |
| Translate the parse tree with an own binder | Not built. It would repeat constant folding, view pull-up, row security and partition pruning |
| Describe the planner's finished structures on demand | Chosen. Each subplan keeps its `PlannerInfo`, so an enclosing level reads its conditions afterwards, and a point query pays nothing |

A subquery in an expression becomes a join that neither adds nor removes an outer row. So the
expression keeps its position among the conditions, which row security depends on.

## Who orders the joins

The first version costed each pair of PostgreSQL's join search. That cannot order a decorrelated
subquery: PostgreSQL planned it for one outer row, and replaced `a.x = b.x AND a.x = $1` by two filters.
Now any valid tree is flattened into a graph and searched again, exhaustively for up to 10 inputs.
The constants of the cost model are estimates from the engine's profiles. They were not fitted.

Only the top join gets a path. If that fails, the search is repeated with paths for the smaller joins.

## What each change gains

Milliseconds at scale factor 1 on 8 cores, with one change switched off in a temporary build and with
all of them on. Medians of 5 alternated runs, at a load average above 100.

| Change | Query: without, with |
|---|---|
| Subqueries of expressions as joins | Q2: 33, 18. Q16: 621, 122. Q17: 1203, 20. Q20: 160, 32 |
| Subqueries in `FROM` and CTEs | Q13: 93, 58. Q18: 314, 47. Q15: 14, 17 (a loss) |
| The join order search, against the first valid order | Q5: 39, 25. Q8: 34, 30. Q9: 85, 60 |
| Right, right semi and right anti joins | Q4: 47, 18. Q21: 163, 62. Q22: 60, 62 |
| Semi-join reduction of aggregated subqueries | Q2: 41, 32. Q17: 47, 20. Q20: 61, 23 |
| No group keys that a primary key determines | Q10: 154, 108. `top_customers`: 126, 58. Q3: 24, 27. Q18: 44, 46 |
| Partial aggregation below a join | `best_products`: 244, 113. Q13: 67, 60 |

The retail suite was written after the first five changes. Its first run had a geometric mean of 0.56
and a worst ratio of 3.42 (`best_products`), which grouped 2 million rows by a joined table's text
columns. The last two changes followed from that, so later runs of the suite are no longer untuned.

Returning one million rows, in milliseconds of the backend's CPU time, two alternated runs:

| Columns | Decoded a row at a time | A column at a time |
|---|---|---|
| 2 | 118, 108 | 72, 72 |
| 12 | 418, 403 | 220, 238 |

## What failed

- **Top-N above grouping sets.** With `a = b` in `WHERE`, PostgreSQL 17 drops `b` from `ORDER BY a, b`,
  although `ROLLUP` makes them differ. Scan nodes sorted by both and chose another row. The differential
  test found it once in 17,280 queries. That limit now stays in PostgreSQL.
- **Re-aggregating interval sums** for grouping sets changed the types of the partial sums. Such sets now
  each read the rows.
- **`limit_tuples` is unknown above an aggregation.** The top-N was costed for 100,000 rows, and lost in Q10.
- **PostgreSQL discards a partitioned table's own paths** when it applies the select list. Each partition
  had its own scan, and a small one had none. The path is now offered again for the final relation.

Two risks were found by reasoning, and have tests. A CTE with a floating-point sum can differ between two
evaluations, so `total = (SELECT max(total) ...)` could match nothing. And a snapshot from before a unique
index can see duplicates, so plans that rely on the index use the row path then.

## Hidden rows

Keeping expressions that can raise errors behind a policy was not enough. Comparing each outcome and
row path before and after deleting the hidden rows showed these leaks:

| Leak | Fix |
|---|---|
| A leakproof condition preceded the policy, and scan nodes refused it for a hidden TOAST pointer | Policies come first. A barrier view's conditions cannot be told from the user's, so it uses the row path if the table has TOAST data |
| A policy ran in PostgreSQL, and `Rows Removed by Filter` counted the hidden rows that matched a pushed condition | Nothing precedes it |
| The policy `a = f()` and the condition `a = 1` became `a = 1` and a join condition `f() = 1`, so the scan read another tenant's rows | That join stays in PostgreSQL |
| The same with an outer reference for `1`: decorrelation moved both equalities into the join | Equalities that derive from a policy are not moved |
| Semi-join reduction took its keys from below a policy's subquery | It takes them from above |

A policy with a subquery is also no longer reordered with other joins, although no query was found
whose outcome showed that order. `Row Path Reason` omits the messages of scan nodes. What these
restrictions cost was not measured.

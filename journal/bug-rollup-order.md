# Keys above grouping sets were misordered and lost

**Found by** an independent tester (a model) of the planner.

**How it showed.** `WHERE status = 'open' GROUP BY ROLLUP (status) ORDER BY status` returned the total first. On pages too,
`SELECT DISTINCT ON (a, b) a, b ... WHERE a = b GROUP BY ROLLUP (a, b)` returned 4 of 7 rows, and `NOT key` was not NULL in a total.

**Cause.** PostgreSQL 17 uses one expression for a key below and above the aggregation. So an equality in `WHERE` makes a sort,
`DISTINCT` or window key redundant, although a grouping set then makes it NULL, and constant folding rewrites a copy of a key
until it no longer matches.

| Option | Result |
|---|---|
| Leave such aggregations to PostgreSQL (the first fix) | Columnar plans agreed with pages, and both were wrong |
| PostgreSQL 18's range table entry for the grouping step | The parser creates it, so stored views and `Query` would change |
| Wrap the keys in placeholders | Not built. It must precede the flattening of subqueries and follow it, and loses the order of indexes |
| **Plan the aggregation as a subquery** | Chosen. The planner assumes nothing of a subquery's columns, so one rewrite covers every operation above it |

The split happens only if something reads a key, and a key is an expression or can be proven equal to something. Other queries
keep their plans, so PostgreSQL's regression outputs are unchanged. A sorted aggregation that dropped a redundant key no longer
claims an order, which protects merge joins and outer queries.

**Gain.** Scan nodes now sort, limit and compute windows above grouping sets. They also take a view's expressions as keys: each gets a
label that keeps it apart from an equal expression that is not NULL.

**Test.** `tests/test_grouping_sets.py` compares 288 queries, under three planner settings, with the same operations over stored groups.
3,000 random queries with views, CTEs, outer references and subqueries in keys gave PostgreSQL 18's rows on pages and on scan nodes. Nine of them fail in both.

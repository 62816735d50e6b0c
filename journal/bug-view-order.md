# A view's `ORDER BY` was dropped

**Found by** an independent tester (a model) of the planner.

**How it showed.** `SELECT (SELECT name ...), total FROM ranked_dealers` returned dealers 1, 2 and 3 first, instead of the top three.

**Cause.** The subquery became a join on scan nodes, which read a view's `ORDER BY` only to apply its `LIMIT`. SQL allows that, but
PostgreSQL keeps the order and applications rely on it. `sum(total) OVER ()` and written joins had the same effect.

**Fix.** No scan returns the joined, sorted or windowed rows of a sorted subquery. Aggregations
over one are still pushed down. As on pages, PostgreSQL's own join can reorder the rows.

**A failed attempt.** The first fix exempted queries with their own `ORDER BY`. A tester (a model) of the fix showed that `array_agg`,
`DISTINCT ON` and a sort by fewer keys still see the order.

**Cost.** Those joins run in PostgreSQL, above a scan for the view. Not measured.

**Test.** `test_rows_keep_the_order_that_the_query_names` in `tests/test_pushdown_equivalence.py`.

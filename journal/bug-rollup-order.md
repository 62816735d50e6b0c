# `ORDER BY` above `ROLLUP` was ignored

**Found by** an independent tester (a model) of the planner.

**How it showed.** `WHERE status = 'open' GROUP BY ROLLUP (status) ORDER BY status` returned the total first, and a running sum
over that order was doubled.

**Cause.** PostgreSQL 17 drops a sort key that `WHERE` equates with a constant or with an earlier key, although the grouping set then
makes it NULL. Its own aggregation still returns the total last. A columnar scan has no order.

**Fix.** If the query sorts, and a key of its grouping sets is in such an equivalence class, PostgreSQL aggregates.

**Cost.** Those queries send their filtered rows to PostgreSQL. Not measured. They share PostgreSQL's own wrong order where it has one.

**Test.** `test_rows_keep_the_order_that_the_query_names` in `tests/test_pushdown_equivalence.py`.

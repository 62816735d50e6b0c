# A join lost the order of a sorted local input

**Found by** a model that read the fix for [sorted views](bug-view-order.md).

**How it showed.** `(SELECT generate_series(1, 99) ORDER BY 1 DESC) s LEFT JOIN loans` returned its rows in the order of `loans`.

**Cause.** Only subqueries that scan nodes evaluate counted as sorted.

**Fix.** So does a local input that is, or reads, a subquery or a CTE with `ORDER BY`. Aggregations over the join are still pushed down.

**Cost.** Such a join runs in PostgreSQL. Not measured.

**Test.** The last two cases of `test_rows_keep_the_order_that_the_query_names`.

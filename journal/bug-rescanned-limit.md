# A `DELETE` with a `LIMIT 30` subquery deleted up to 34 rows

**Found by** an independent tester (a model) of the [CTE fix](bug-materialized-cte.md).

**How it showed.** `DELETE FROM jobs WHERE ... AND reference IN (SELECT reference FROM jobs WHERE ... LIMIT 30)` changed 27 to 34 rows.

**Cause.** The plan was a nested loop without `Materialize`, because it expected one outer row. Each rescan sent a new request, whose
rows came in another order. A sequential scan repeats its order.

**Fix.** A scan in a subquery keeps its rows in a tuplestore, and replays them if its parameters are unchanged. It does so if the
executor announces rewinds, or if a `LIMIT` of its own query level bounds the rows.

**Not covered.** In a correlated subquery or a parameterized nested loop, the executor announces no rewind. An uncorrelated part there is
still read again if PostgreSQL filters, groups or sorts between the scan and the `LIMIT`. Keeping the rows of every such scan would copy
whole tables in queries that never rescan.

**Cost.** Up to `work_mem` for each such scan, and then a temporary file. Not measured.

**Test.** `test_a_rescanned_subquery_returns_the_rows_of_its_first_request` in `tests/test_pushdown_equivalence.py`.

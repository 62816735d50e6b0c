# A `DELETE` with a `LIMIT 30` subquery deleted up to 34 rows

**Found by** an independent tester (a model) of the [CTE fix](bug-materialized-cte.md).

**How it showed.** `DELETE FROM jobs WHERE ... AND reference IN (SELECT reference FROM jobs WHERE ... LIMIT 30)` changed 27 to 34 rows.

**Cause.** The plan was a nested loop without `Materialize`, because it expected one outer row. Each rescan sent a new request, whose
rows came in another order. A sequential scan repeats its order.

**Fix.** A scan in a subquery keeps its rows in a tuplestore, and replays them if its parameters are unchanged. It does so if the
executor announces rewinds, if the subquery is inside a correlated one, or below a `LIMIT` of up to 1,000.

**A failed attempt.** At first any `LIMIT` kept the rows, and a correlated subquery did not. A tester (a model) of scans showed that
`INSERT ... SELECT ... LIMIT 1000000` wrote a needless temporary file, and that `OFFSET` and windows inside `EXISTS` still varied.

**Not covered.** The executor announces no rewind to the inner side of a nested loop with parameters. A subquery without a small limit
that is joined there is still read again. No query was tried for that.

**Cost.** Up to `work_mem` for each such scan, and then a temporary file. Not measured.

**Test.** `test_a_rescanned_subquery_returns_the_rows_of_its_first_request` in `tests/test_pushdown_equivalence.py`.

**Sibling.** An independent tester (a model) found that a prepared `DELETE` with `LIMIT $1` still removed 26 to 34 rows
instead of 30. A limit that is not a constant now counts as small.

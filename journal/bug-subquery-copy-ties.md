# An uncorrelated subquery could be evaluated twice

**Found by.** A model's reading of the code, during the fix of [CTEs with ties](bug-cte-tie-plans.md).

**Symptom.** A scan contained a copy of an uncorrelated subquery with a `LIMIT`, while another use of its result could read PostgreSQL's
evaluation. The plan was shown, but not a wrong result.

**Cause.** The subquery became a join wherever a condition of an inner query level used it.

**Fix.** It becomes a join only if it leaves no choice to its plan. The first attempt also kept `total = (SELECT max(total) FROM totals)` in
PostgreSQL, since `1.0` and `1.00` tie, and so split TPC-H Q15. A comparison cannot see that choice, so such an extreme is still joined.

**Cost.** Any other such subquery is a run-time constant, which can take a second request. No query of the analyst mix, the lending sets or
TPC-H left the scan nodes.

**Test.** `test_each_use_of_an_uncorrelated_subquery_sees_one_result` in `tests/test_pushdown_subqueries.py`, which checks the plan.

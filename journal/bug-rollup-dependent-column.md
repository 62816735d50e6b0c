# A `ROLLUP` beside a primary key exceeded the stack

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** `GROUP BY d.id, ROLLUP (l.status)` failed with `54001` if it returned another column of `d`. It had worked in 5f2ef75.

**Cause.** Patch 0008 moves grouping sets into a subquery if an output is neither a key nor an aggregate. The dependent column was such an
output of the new subquery too.

**Fix.** The subquery's columns get reference numbers, so none of its outputs asks for a split.

**Cost.** None.

**Test.** `test_a_rollup_can_return_a_functionally_dependent_column` in `tests/test_pushdown_subqueries.py`.

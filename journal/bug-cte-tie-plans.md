# Two references to a CTE broke ties differently

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** One statement settled 10,667 payments that it did not record. Two queries that read different columns of a view with a
self-join and a `LIMIT` differed in 500 of 1,000 rows.

**Cause.** A scan could contain a copy of a CTE that chooses among ties if the CTE's own plan ran on scan nodes. Ties follow the join order,
which differed between the copies. The join order also depended on the width of the columns that were read.

**Fix.** A scan contains a CTE's query only if that leaves no choice, whatever its plan. Otherwise PostgreSQL stores the rows once. In a
subquery with a `LIMIT`, a window or `DISTINCT ON`, the join order ignores the columns that are read. That first attempt still differed in
28 of 250 random views, because PostgreSQL removes a left join or a subquery whose outputs are unused. Such joins now follow all others, and
750 random views agreed.

**Cost.** The rows of such a CTE pass through PostgreSQL. No query of the analyst mix, the lending sets or TPC-H left the scan nodes: their
tests pass unchanged. Such a subquery can get a wider build side, or a later left join, which was not measured.

**Test.** `test_two_references_to_a_cte_with_ties_see_the_same_rows` and the two tests of a view's rows in
`tests/test_pushdown_subqueries.py`.

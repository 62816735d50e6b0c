# `pg_column_size` inside a function saw a longer `numeric`

**Found by.** A caveat in the manual, which an independent tester (a model) reproduced.

**Symptom.** A PL/pgSQL function that wraps `pg_column_size` returned three more bytes for each row of a columnar scan than on pages.

**Cause.** Scan nodes rebuild a `numeric` with a four-byte header, and the planner sees only direct calls.

**Fix.** The executor gives short values of a table's columns the one-byte header that pages have. That left two cases. In a column with `STORAGE PLAIN`, the header depends on how each row
was written. For a computed value it depends on the plan, and for `max` on the number of rows.

So scan nodes return no such `numeric` to a query whose user-defined function, operator or aggregate takes a `numeric` and can reach `pg_column_size`. The planner searches the function's source
for called names, and follows every function that has one of them. PostgreSQL then computes the value above a smaller scan, or reads the `PLAIN` column from pages.

| Rejected option | Reason |
|---|---|
| Read pages for every user-defined function of a `numeric` | A function that formats `max(amount)` would move the aggregation to PostgreSQL |
| Read pages for every function that reaches `pg_column_size` | An ordinary column already has the right header |
| Store the header in images | It changes a format, and does nothing for computed values |

**Open.** The search misses a call that the source does not name: through an operator or a cast in a function's text, or in C. By reading, a column that had `STORAGE PLAIN` earlier gets too short a header,
and a cached plan does not notice that an indirectly called function has changed.

**Cost.** One more copy of the variable-length columns of each result batch, and a search of the sources when a query passes a `numeric` to a user-defined function. Neither was measured.

**Test.** The tests with `numeric` in their names in `tests/test_pushdown_error_reports.py`. The operator in a function's text is an expected failure.

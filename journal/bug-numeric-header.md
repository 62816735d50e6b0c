# `pg_column_size` inside a function saw a longer `numeric`

**Found by.** A caveat in the manual, which an independent tester (a model) reproduced.

**Symptom.** A PL/pgSQL function that wraps `pg_column_size` returned three more bytes for each row of a columnar scan than on pages.

**Cause.** Scan nodes rebuild a `numeric` with a four-byte header, and the planner sees only direct calls.

**Fix.** The executor gives short values of a table's columns the one-byte header that pages have. That left two cases. In a column with `STORAGE PLAIN`, the header depends on how each row
was written. For a computed value it depends on the plan, and for `max` on the number of rows.

So scan nodes return no such `numeric` to a query whose user-defined function, operator or aggregate takes a `numeric` and can reach `pg_column_size`. The planner searches the function's source
for identifiers and operators, and follows every function that has one of those names, the casts from `numeric`, and the transition and final functions of aggregates. PostgreSQL then computes the value above a smaller scan, or reads the `PLAIN` column from pages.

| Rejected option | Reason |
|---|---|
| Read pages for every user-defined function of a `numeric` | A function that formats `max(amount)` would move the aggregation to PostgreSQL |
| Read pages for every function that reaches `pg_column_size` | An ordinary column already has the right header |
| Store the header in images | It changes a format, and does nothing for computed values |

**No fix by construction.** Scan nodes cannot return "the header of pages" for a computed value, because PostgreSQL has none. These sizes are those of one table with `lakeshared.columnar = off`:

| Argument of the function | 5 bytes | 8 bytes |
|---|---|---|
| `max(amount)` of 20,000 rows | From an index | From a sequential scan |
| `max(amount)` from a sequential scan | One row | 20,000 rows |
| The group key `amount + 1` | The default plan | From an index on that expression |

So either header contradicts one of PostgreSQL's plans. Only the choice between pages and scan nodes can give one size, and it must precede the call. A function in C has no source to read and can measure its argument itself,
so the planner can be certain only by reading pages for every user-defined function of a `numeric`, which is the first rejected option.

**Open.** The search misses a call that the source does not name: in a domain's constraint or in C. By reading, a column that had `STORAGE PLAIN` earlier gets too short a header,
and a cached plan does not notice that an indirectly called function has changed.

**Cost.** One more copy of the variable-length columns of each result batch, and a search of the sources when a query passes a `numeric` to a user-defined function. Neither was measured.

**Test.** The tests with `numeric` in their names in `tests/test_pushdown_error_reports.py`. The domain's constraint is an expected failure.

# Planning many subqueries took quadratic time

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** A `UNION ALL` of 2,000 lookups took 17 s to plan, and ignored `statement_timeout`.

**Cause.** For each table, the search for `pg_column_size` walked the whole statement. The search for volatile subplans did the same for
each subquery.

**Fix.** Both results are cached for each query level, and the planner hooks check for interrupts.

**Cost.** None.

**Test.** `test_many_subqueries_are_planned_in_about_the_time_without_scans` in `tests/test_planner_resources.py`.

# `GROUP BY` an expression also grouped by its columns

**Found by** an independent tester (a model) of SQL.

**How it showed.** Monthly totals with `to_char(date_trunc('month', t), ...)` and a running sum had 366 rows instead of 12.
`SELECT NOT is_late, sum(balance) ... GROUP BY is_late` on a view had one row for each number of days late.

**Cause.** The planner made each column outside a copy of a key one more key. It assumed that only a dependency on a grouped primary
key lets such a column through. That is true of the parser, but PostgreSQL's planner then splits expressions below windows and sorts,
folds `NOT (a > b)` into `a <= b`, and gives each copy of a subquery its own ID. Its own aggregation takes the column from any row.

**Fix.** An ungrouped column must pass `check_functional_grouping`, the parser's own test. Otherwise PostgreSQL aggregates.

**Rejected.** `any_value` for each such column would keep the aggregation on scan nodes. But two columns of one key must come from
the same row, and `any_value` skips NULL in each separately.

**Cost.** Those queries send all rows to PostgreSQL, unless their windows run on scan nodes too. Not measured.

**Test.** `test_an_expression_over_a_group_key_does_not_split_groups` in `tests/test_pushdown_equivalence.py`.

# A `DELETE` with a `LIMIT 30` subquery deleted up to 34 rows

**Found by** an independent tester (a model) of the [CTE fix](bug-materialized-cte.md).

**How it showed.** `DELETE FROM jobs WHERE ... AND reference IN (SELECT reference FROM jobs WHERE ... LIMIT 30)` changed 27 to 34 rows.

**Cause.** The plan was a nested loop without `Materialize`, because it expected one outer row. Each rescan sent a new request, whose
rows came in another order. A sequential scan repeats its order.

**Failed attempts.** Three patches guessed from the executor's flags and from the query which scans must keep their rows. Testers (models)
found a gap in each. Keeping them below any `LIMIT` wrote needless temporary files and missed `OFFSET` and windows. Keeping them below small
limits missed `LIMIT $1`. And the inner side of a nested loop with parameters is never told that it will be rewound.

**Fix.** After `ExecutorStart`, one pass over the plan finds which nodes are repeated, which parameters vary, and which nodes choose among rows.

- A repeated scan below or around such a choice replays its rows, if it has no varying parameter.
- Otherwise it takes the row path. That also covers a correlated `LIMIT`, which chose other rows for equal outer values, and the second
  executor that EvalPlanQual starts. In `auto`, the planner offers no such scan, so that a join or an index can win.
- A new test showed that each partition or `UNION ALL` branch evaluated its own copy of `NOT IN (... LIMIT 30)`. Such a subquery now stays one subplan.

**Regressions and siblings**, from an independent tester (a model) of that fix. It took a hashed subplan with one reference to run once,
but spilled aggregates and tuple routing add references later. Now every subplan but an InitPlan counts as repeated. Subplans that the planner
has copied, and the queries of stable functions, take the row path if they choose among rows.

The remaining gaps led to [another design](bug-copied-choice.md).

**Rejected.** Storing rows for each parameter value needs one open request for each unfinished value. Adding tie-breakers to a top-N
does not help if a later rescan falls back to pages.

**Did not reproduce.** The two joins for `IN` with NULL, and grouping sets, contain their input twice. Scan nodes run equal subplans of one request once.

**Cost.** Up to `work_mem` for each replayed scan, and then a temporary file. A correlated subquery without a unique order, which does not
become a join, reads pages, as does such a query in a stable function. None of this was measured.

**Tests.** `tests/test_pushdown_rescans.py`, and `test_a_parameterized_nested_loop_replays_a_subquery_that_chooses_rows`.

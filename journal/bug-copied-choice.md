# Copies of one query chose different rows among ties

**Found by** two independent testers (models) of the [fix for rescans](bug-rescanned-limit.md).

**How it showed.** An `UPDATE` of a view with `id IN (... LIMIT 30)` violated its own `CHECK OPTION`. A self-join of a view, an inlined function or a
`NOT MATERIALIZED` CTE lost rows. A rule's action got other rows than its command. `f() = f()` was false for a `STABLE` function in PL/pgSQL and in `CALL`.

**Cause.** Each request returns its rows in another order.

**Failed attempts.** Earlier fixes recognized each way of copying a query: equal plan signatures, equal source locations, conditions of partitions, and
the registration count of a snapshot. Each missed another way. They are deleted.

**Fix.** One pass over the initialized plan collects, from the leaves up, the table reads on whose order a choice depends, on pages and inside fragments.

- A copy of a query reads the same tables, whatever made it. So two parts of a plan that both choose among the rows of one table take the row path.
- Patch `0504` marks the read-only queries of functions where PostgreSQL starts them. There, and with rules, the unknown consumer counts as a
  choice, and a query with a choice does not switch plans in a function.
- A function can repeat a query of its caller, so a statement with any user-defined function takes the row path for its choices too. That first included
  `lakeshared.snapshot_lsn()`, so the history checkers read pages and missed a seeded bug. The extension's own C functions are now exempt.
- Only a `Limit` at the root is exempt. Being above all other nodes is no proof for other nodes: the planner pushes a condition with a copy of an
  aggregate into that aggregate's `HAVING`.
- Another tester found that the root can be a view's `Limit`: `WITH claim AS (INSERT INTO claims TABLE batch) TABLE batch` returned other rows than it
  inserted. The enclosing query then computes nothing, so the exemption now ends with a data-modifying CTE.
- A plan does not list the functions of constraints, triggers, indexes, generated columns, partition keys, domains or operator classes. A search of each target's
  own constraints and triggers missed `operator ANY (array)`, as a third tester found, and then the other kinds. Now the planner records the types that a
  query creates values of and its sort operators. From those and the target tables, the executor follows `pg_depend` to any function. That locks no partition.
- A function that reads a table during planning counts too, since a constant can replace its call.
- Built-in functions look up default operator classes and casts to `json` during execution, so a stable function in any of them counts for the whole database.
- These row paths start no parallel workers. A new test showed that they had a `Gather` with default settings, whose order varies as well.

**Rejected.** Pages whenever a table below a choice occurs twice would include `WHERE dealer_id IN (top ten dealers)`. Pages for every nested query would include
procedures and volatile functions, whose queries are separate statements with their own snapshots.

A further tester found that `pg_input_is_valid` and `pg_input_error_info` check domains too. They now count as functions that can run a query.

**Not covered.** Copies can differ in the last digits of a floating-point sum, and in which of two equal values they return. Copies that PostgreSQL itself runs with different
or parallel plans, or with synchronized scans, can differ as they do without this extension. The database-wide rule trusts
`IMMUTABLE`, which by PostgreSQL's definition reads no table. `pg_depend` omits built-in functions, so `schema_to_xml` in a constraint goes unnoticed.

**Cost.** Two unrelated choices on one table read pages, as do a choice beside a harmless function and a stable function's unordered rows. A columnar statement
with a choice reads `pg_depend`. Neither is measured. Planning takes one more pass over each query: on a loaded machine, an unprepared point query took
about 24 µs of CPU time instead of 21.

**Tests** in `tests/test_pushdown_rescans.py`: from `test_all_calls_of_a_stable_function_get_the_same_order` on. The last one shows what stays on scan
nodes. The test of the recheck after a concurrent update passed without its fix with a plain `LIMIT`. It now also uses a top-N, and checks the row path's reason.

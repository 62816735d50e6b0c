# A columnar scan leaked a subtransaction, and later statements were never committed

**Found by** two independent testers (models), of the clients and of stress loads.

**How it showed.** A procedure with two `EXCEPTION` blocks refreshed a materialized view `WHERE paid_on < current_date - 30`. The
`CALL` succeeded, and so did ten later autocommit `INSERT`s, of which none was stored. Without the blocks, the statement failed with
`25000`, and a `ROLLBACK` could end in SIGSEGV. Separately, a parallel worker's error was lost, and the query hung.

**Cause.** The scan evaluated each run-time constant in a subtransaction, to catch an error that no row might reach. Committing a
subtransaction calls `CommandCounterIncrement`, which raises an error in parallel mode once the command has written. That left the
subtransaction on the stack, so each handler rolled back the wrong level. The same code caught every error, including a worker's,
which `CHECK_FOR_INTERRUPTS` raises in the leader.

**Fix.** The extension starts no subtransaction anywhere.

- An expression of built-in functions and types is evaluated before the scan. Only the errors with which such functions reject an
  argument are caught. They leave nothing but memory behind, so there is nothing to roll back. The row path then decides, as before.
- Any other expression, and any at all while parallel workers run, is treated like a subquery: scan nodes report whether a row
  reaches it, and then PostgreSQL evaluates it with no handler.

**Rejected.** Deferring every constant needs no handler at all. But `paid_at > now() - interval '1 day'` would then start with a
request that prunes no partition, and three `FILTER` clauses above a join would build its table four times.

**A failed attempt.** At first a false condition without columns guarded only subqueries, so a function below a join was called
although PostgreSQL never reads that join. An existing test found it once it had a user-defined function.

**Cost.** One more request for each constant with a user-defined function, without pruning by that constant. Not measured. A
subquery with such a function no longer becomes a join if `CASE`, `COALESCE`, `OR` or `FILTER` can skip it. Any other one still does, so
its function [can raise an error although no outer row exists](bug-errors-depend-on-plan.md). Refusing all of them was tried and undone: a
tester (a model) measured over 20 s instead of 0.03 s for a plain correlated sum.

**Tests** in `tests/test_pushdown_guards.py`: `test_a_stable_expression_in_a_parallel_write_leaves_no_open_transaction` and
`test_a_parallel_worker_error_during_a_stable_function_is_raised`.

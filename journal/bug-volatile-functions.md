# Volatile functions ran for other rows than in PostgreSQL

**Found by** two independent testers (models), of the clients and of leads from reading the code.

**How it showed.** `INSERT ... SELECT ... WHERE days_late >= 90 AND reserve_call()` called the function 200,000 times instead of
20,000, and inserted 50 rows instead of 500. `sum(balance * (SELECT charge_fee()))` over no rows charged a fee.

**Causes.** Conditions without columns were sorted first, volatile ones included. And `contain_volatile_functions` does not look
into a planned subquery, which is only a `Param` or a `SubPlan`. Lazy evaluation had already cured the second query, but not the class.
A search for siblings found three more:

- `HAVING` kept its written order, although PostgreSQL sorts it by cost.
- A top-N ran a volatile subquery of the select list for three rows instead of all.
- A volatile CTE was computed whole as a local input, although PostgreSQL never read it.

**Fix.** `planner/volatility.rs` has one test, which sees subqueries. A volatile condition keeps PostgreSQL's exact order, and no join,
aggregation, sort or local input contains a volatile expression.

**Cost.** The test is coarse: after one volatile subquery or CTE is planned, every subquery of that statement stays in PostgreSQL.
So does a join with a volatile condition. Not measured.

**Test.** `test_a_volatile_function_runs_as_often_as_on_pages` in `tests/test_pushdown_equivalence.py`.

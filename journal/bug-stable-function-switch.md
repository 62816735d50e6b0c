# A query in a `STABLE` function never switched its plan

**Found by.** An independent tester (a model) of plan choice.

**Symptom.** A join below a `LIMIT` took 10 s in a `STABLE` function, and 7 ms in a `VOLATILE` one.

**Cause.** A switch depends on the clock, and two plans can choose different rows, so such a function had no trial. The planner still
preferred a row plan that relied on one.

**Fix.** None yet. A trial that counted a nominal time for each row was tried, so that equal calls would switch at the same row. A tester (a
model) showed that the other conditions of a switch vary too: the transaction's writes grow during a statement, and invalidations arrive at
any time. One `UPDATE` then stored two results of one function, so the attempt was undone. A safe fix must choose the plan once for all
calls. Remembering the first call's plan does not suffice: a later call with other arguments could not switch, and parallel workers make their first calls at the same time.

**Cost.** Such a query keeps its row plan.

**Test.** In `tests/test_planner_resources.py`, `test_a_query_in_a_stable_function_switches_its_plan` is an expected failure, and
`test_all_calls_of_a_stable_function_in_an_update_agree` fails with the attempt.

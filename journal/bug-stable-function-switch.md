# A query in a `STABLE` function never switched its plan

**Found by.** An independent tester (a model) of plan choice.

**Symptom.** A join below a `LIMIT` took 10 s in a `STABLE` function, and 7 ms in a `VOLATILE` one.

**Cause.** A switch depends on the clock, and two plans can choose different rows, so such a function had no trial. The planner still
preferred a row plan that relied on one.

**Fix.** Its trial counts a nominal time for each row and ignores the history, so equal calls switch at the same row.

**Cost.** Where a row takes much longer than a microsecond, the switch comes later than at the top level. Not measured.

**Test.** `test_each_call_of_a_stable_function_switches_after_the_same_rows` in `tests/test_planner_resources.py`.

# A caught planning error replaced the caller's query

**Found by.** An independent tester (a model) of SQL.

**Symptom.** A `STABLE` function caught an error of its own query while the planner estimated a call of it. The calling statement returned
that query's rows, or crashed the writer.

**Cause.** The planner hook restored its state only after a normal return. The outer run continued with the inner run's freed query, and
planned it as its row plan.

**Fix.** One function sets each value of a planner run, and restores it also after an error.

**Cost.** Three `sigsetjmp` calls for each plan. Not measured.

**Test.** `test_a_caught_planning_error_does_not_replace_the_callers_query` in `tests/test_planner_errors.py`.

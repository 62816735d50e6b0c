# Each call of a SQL function leaked memory

**Found by.** An independent tester (a model) of plan choice.

**Symptom.** A backend grew by 2 kB for each call until the statement ended, to 594 MiB after 300,000 calls.

**Cause.** The result's descriptor and the second plan must outlive the first executor state, so they were in the caller's memory, which
lasts for the whole calling statement.

**Fix.** They have a context below the executor state's, which moves to the next state at a switch.

**Cost.** One memory context for each execution that has a second plan. Not measured.

**Test.** `test_calls_of_a_sql_function_free_their_memory` in `tests/test_planner_resources.py`.

# An error in the join search lost its SQLSTATE

**Found by.** An independent tester (a model) of SQL.

**Symptom.** An application's own SQLSTATE reached the client as `XX000`, without its constraint name, if a `STABLE` function in a join
condition raised it.

**Cause.** Estimates call stable functions, and the join search ran inside pgrx's guard, which raises an error again with only the codes and
fields that it knows.

**Fix.** PostgreSQL's part of the search runs outside the guard.

**Cost.** None.

**Test.** `test_an_error_in_the_join_search_keeps_its_fields` in `tests/test_planner_errors.py`.

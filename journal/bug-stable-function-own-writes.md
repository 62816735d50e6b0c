# A statement's writes changed the result of its stable function

**Found by.** A model that followed a tester's lead about [plan switches](bug-stable-function-switch.md).

**Symptom.** One `UPDATE` stored two different results of a `STABLE` function that has a `LIMIT` without an order, and reads the updated
table.

**Cause.** Each call compared the transaction's changed rows with a limit and with the cost of the row path. That count included the running
statement's own changes, which the function does not see. Later calls read pages, which chose another row.

**Fix.** The scans of a stable function use the first count for their snapshot's command ID.

**Cost.** Such a scan still reads the pages that the statement has changed so far. Not measured.

**Test.** `test_the_writes_of_a_statement_do_not_change_the_path_of_its_stable_function` in `tests/test_planner_resources.py`.

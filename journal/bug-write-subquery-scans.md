# A write failed with the scan node of its subquery

**Found by.** An independent tester (a model).

**Symptom.** `UPDATE` and `MERGE` with an aggregated subquery failed with `58000` after the loss of a scan node, and with `53000` if it lacked memory.

**Cause.** Only a scan at the statement's own query level was spooled, and could take the row path for lack of memory.

**Fix.** Both apply to every scan of a statement that updates, deletes or merges, or has a CTE that writes. A scan below a `LIMIT` or `EXISTS` is not spooled, since it could be much larger
than the part that is read.

**Failed attempt.** The first fix looked only at the scan's own query level. A tester (a model) showed that it spooled all of a materialized CTE of which ten rows were read.
A CTE is now spooled only if its query has no `LIMIT` or `EXISTS`.

**Cost.** The rows of such subqueries pass through `work_mem` and a temporary file. Not measured.

**Test.** `tests/test_pushdown_write_subqueries.py`.

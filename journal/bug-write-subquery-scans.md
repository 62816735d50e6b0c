# A write failed with the scan node of its subquery

**Found by.** An independent tester (a model).

**Symptom.** `UPDATE` and `MERGE` with an aggregated subquery failed with `58000` after the loss of a scan node, and with `53000` if it lacked memory.

**Cause.** Only a scan at the statement's own query level was spooled, and could take the row path for lack of memory.

**Fix.** Both apply to every scan of a statement that updates, deletes or merges, or has a CTE that writes. A scan that PostgreSQL can stop reading early is not spooled, since it could be much larger
than the part that is read. A walk of the started plan finds those scans. They also raise the error of a row only when it is read, in any statement.

**Failed attempt.** The first fix looked only at the scan's own query level. A tester (a model) showed that it spooled all of a materialized CTE of which ten rows were read.
The second searched the query for `LIMIT` and `EXISTS`, and a tester (a model) showed that it missed `ANY`, `ALL` and `row_number() <= n`. Errors were deferred only for
the scan's own level, so an unread row of a materialized CTE also failed a plain `SELECT`.

**Cost.** The rows of such subqueries pass through `work_mem` and a temporary file. A scan that can stop early and can fail is sorted. Neither was measured. The scans of a recheck are never spooled.

**Test.** `tests/test_pushdown_write_subqueries.py`.

# `WHERE CURRENT OF` failed for a bound portal

**Found by.** An independent tester (a model) of analytic SQL.

**Symptom.** After `Bind` created a portal and `Execute` fetched one row, `UPDATE ... WHERE CURRENT OF` failed with `24000`. It worked with `lakeshared.columnar = off`.

**Cause.** Only `DECLARE` tells the planner that a query is a cursor, so the portal has a columnar scan, which had no current tuple address.

**Fix.** On the writer, if the first run of a named portal has a row limit, each scan of one table whose rows the portal returns also requests `ctid` and `tableoid`.
A hook (patch 0507) gives those of the current row to `WHERE CURRENT OF`, or searches the row path if the scan uses that.

**Rejected.** Pages for all named portals: drivers use them to fetch large results in parts, and a prepared statement has one plan for all of its portals.

**Regression.** An independent tester (a model) bound `(... LIMIT 1) UNION ALL` a join, and deleted the first branch's row from a row of the second. A finished `Limit` leaves its scan on a row, and PostgreSQL's
own plans have that flaw below `Sort` or `Gather`. Patch 0017 treats that scan as inactive. A running columnar scan that reads the table and has no addresses raises `24000`.

**Limit.** A query with a subquery or `ORDER BY` can still need `FOR UPDATE`. PostgreSQL documents that the success of such a cursor depends on its plan.

**Cost.** Two more columns in the result of such a scan. Not measured.

**Test.** `tests/test_pushdown_portals.py`.

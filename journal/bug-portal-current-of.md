# `WHERE CURRENT OF` fails for a bound portal

**Found by.** An independent tester (a model) of analytic SQL.

**Symptom.** After `Bind` created a portal and `Execute` fetched one row, `UPDATE ... WHERE CURRENT OF` failed with `24000`. It worked with `lakeshared.columnar = off`.

**Cause.** Only `DECLARE` tells the planner that a query is a cursor, so the portal has a columnar scan, which has no current tuple address.

**Fix.** None. A prepared statement has one plan for all of its portals. Drivers also use named portals to fetch large results in parts, so pages for all of them would take those
queries off the scan nodes. `FOR UPDATE` selects pages, and PostgreSQL recommends it for such cursors.

**Test.** `test_where_current_of_finds_the_row_of_a_bound_portal`, whose second case is an expected failure.

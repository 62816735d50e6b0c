# A plan switch used DDL from after the snapshot

**Found by** a developer, from the lead of an independent tester (a model).

**How it showed.** Between Bind and Execute, another session deleted a table's row and made the table a child of the queried one. The query switched plans and returned that
row, which had never been in its table. A replaced function changed the result in the same way, also on a reader.

**Cause.** The second plan was made with the newest catalogs. A query's locks do not prevent a new child, index or function definition.

**Fix.** From the start of the executor, invalidations of the first plan's relations and of any function are tracked. After one, the second plan is discarded.

**Rejected.** Comparing the relations of both plans would miss a new unique index, which lets the planner remove a join.

**Cost.** A slow first plan runs to its end if `ANALYZE` finishes meanwhile, or if another query that can switch starts in the same session. Not measured.

**Test.** `test_a_bound_query_ignores_later_ddl`.

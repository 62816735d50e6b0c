# A cursor's function missed rows that an extension's catalog excluded later

**Found by** a developer (a model), as the general case of [TimescaleDB's chunks](bug-cursor-function-decompressed-chunks.md), and reproduced with the example `other_library`.

**Symptom.** The library plans no scan of a table that its catalog marks as empty. One transaction emptied and marked the table after `DECLARE`. After another statement on the reader,
a `STABLE` function of the cursor counted 0 of 3 rows.

**Cause.** The function's query is planned at the view's LSN, and runs at the cursor's.

**Fix.** Patch 0312 reports each table that is scanned while the session plans. If such a table belongs to an extension and has other rows at the two LSNs, a query that
starts at the cursor's LSN fails with `40001`. The session remembers the tables, which also covers cached plans and an extension's own caches.

**Rejected.** Planning at the cursor's LSN leaves those caches wrong. Comparing all tables of extensions would make a job scheduler's log fail every such cursor.

**Cost.** The error applies to queries of any table. If a page of the extension's table has changed, each pair of LSNs takes two scans of it. Not measured.
State that an extension loads only outside the planner is not compared; on PostgreSQL, it does not follow a cursor's snapshot either.

**Test.** `test_function_conflicts_after_a_change_of_an_extensions_planner_input`.

# A reader's open cursor returned wrong rows after DDL

**Found by** independent testers (models) of the readers and of earlier leads.

A later statement moves the catalogs, while the cursor keeps its rows. The checks for that had gaps:

| Symptom | Cause | Fix |
|---|---|---|
| A function's total was 10 instead of 110 after a child table was dropped | Only the child is invalidated, so the parent was never compared | A parent's children are compared after any relation's invalidation |
| A whole-row value lost a dropped column | Functions look up the row type for each value | Each fetch compares the columns, and fails if they differ and the plan mentions the row type |
| `XX000` after an indexed `varchar` was widened | The new index reuses the file, and only the file was checked | An open relation must also keep its `pg_class` row |
| 2 of 100 rows after `VACUUM FULL pg_attribute` | Core catalogs never counted as open | They do if they have a second reference |
| A columnar cursor read another column | It mapped columns at the first fetch | Already fixed: it takes the row path (`test_a_cursor_on_a_reader_ignores_later_bounds_and_columns`) |

**Rejected.** Moving the view back for each `FETCH` avoids these errors. But a function can fetch in the middle of a statement, where the view
cannot move, and `VOLATILE` functions are documented to read the newer rows. Searching the whole `PlannedStmt` for the row type failed every
partitioned table, whose `AppendRelInfo` names it. Only the plan trees are searched.

**Cost.** `40001` in these cases, and catalog scans after an invalidation of a cursor's table. Not measured.

**Tests.** In `test_readers_cursors.py`: `test_function_in_cursor_fails_on_a_dropped_child_table`,
`test_only_cursor_with_whole_rows_fails_on_changed_columns` and both `test_cursor_conflicts_with_*`.

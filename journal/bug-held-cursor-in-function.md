# A function's FETCH used the enum labels of another LSN

**Found by** an independent tester (a model) of the [fix for a top-level `FETCH`](bug-held-cursor-labels.md).

**Symptom.** Under `as_of`, PL/pgSQL got a label from before its rename out of a current `WITH HOLD` cursor. The search for siblings added
`EXECUTE 'FETCH ...'`, `cursor_to_xml`, and the opposite direction: a current function got the new label out of an `as_of` cursor.

**Cause.** Stored rows are formatted in the view. A top-level `FETCH` moves it, but it cannot move inside a statement.

**Fix.** A hook in SPI's cursor fetch and in a nested `FETCH` compares the cursor's types at both LSNs, and raises `25001` if they can differ.
It runs before the portal becomes active, so the cursor keeps its position for a top-level `FETCH`. `MOVE` is not checked.

**Rejected.** Formatting the row in the right view does not work, because the function gets the label's OID and converts it at any later time.

**Cost.** Values of `record` and the `reg` types are refused after any catalog change between the LSNs. An `as_of` cursor's LSN must be within
retention, as for a top-level `FETCH`. The comparison scans `pg_enum` or `pg_attribute`.

**Regression.** It first ran for each row, as another independent tester (a model) found. Its result is now cached until the catalogs change, and a loop over
50,000 rows takes 0.04 s (`test_function_compares_the_types_of_a_held_cursor_once`).

**Siblings.** That tester also got earlier labels from the `anyarray` columns of `pg_stats`, and from a procedure's loop, whose rows `COMMIT` stores without
`WITH HOLD`. Both now count as held rows that depend on the catalogs (`test_held_statistics_have_the_current_labels`,
`test_procedure_loop_continues_after_commit_only_with_its_labels`).

**Test.** `test_function_fetches_a_held_cursor_only_with_its_labels`.

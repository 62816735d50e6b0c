# A current held cursor used the enum labels of `as_of`

**Found by** an independent tester (a model) of recent fixes.

**Symptom.** `FETCH` in an `as_of` transaction returned a label from before its rename, or `22P03`.

**Cause.** Stored rows are formatted in the session's view, and only cursors that were declared under `as_of` moved it.

**Fix.** Any other held cursor with such types leaves an earlier view for the duration of its fetch. An Execute message does the same,
for the cursor itself and for a `FETCH` that was bound before other statements.

**Regression.** An independent tester (a model) showed that this move raised `40001` if an open `as_of` cursor read a table that was dropped
since. The view now moves only if one of the cursor's types differs (`test_held_cursor_with_unchanged_types_keeps_the_earlier_view`).

A function's `FETCH` needed [another fix](bug-held-cursor-in-function.md).

**Cost.** Two moves of the view for each such fetch. Not measured.

**Tests.** `test_current_held_cursor_keeps_its_enum_labels_under_as_of` and `test_execute_message_gets_the_current_labels_of_a_held_cursor`.

# A current held cursor uses the enum labels of `as_of` (open)

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `FETCH` in an `as_of` transaction returns a label from before its rename, or `22P03`.

**Cause.** From reading: the reader records an LSN only for cursors that were declared under `as_of`.

**Fix.** None attempted yet.

**Cost.** None yet.

**Test.** The expected failure `test_current_held_cursor_keeps_its_enum_labels_under_as_of`.

# A held cursor printed the object names of as_of

**Found by.** An independent tester (a model) of the fixes of held cursors.

**Symptom.** A current `WITH HOLD` cursor printed earlier names for `regclass[]` and `regnamespace` values.

**Cause.** The list of built-in types whose text depends on the catalogs had only `record`, `regclass` and `regtype`.

**Fix.** It has every `reg` type and `aclitem`, with their arrays.

**Cost.** None.

**Test.** `test_held_cursor_prints_the_current_names_of_objects` in `tests/test_readers_as_of.py`.

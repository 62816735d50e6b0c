# A reader's cursor failed with XX000 after DROP TYPE

**Found by** a developer (a model), who reproduced a lead of an earlier review.

**Symptom.** After `DROP TYPE ... CASCADE` on the writer and another statement on the reader, `FETCH` raised `cache lookup failed for type`.

**Cause.** On the writer, the cursor's lock delays the drop of the column or view. A reader's cursor keeps its rows, but looks up their types in
the newer catalogs.

**Fix.** If the columns of one of the plan's relations changed, each fetch checks that the plan's types still exist, and raises `40001`.
It also runs at Parse and Bind of a `FETCH`, because Describe precedes the executor. No lock protects a type that no relation of the cursor
depends on, so that case is left as in PostgreSQL.

**Cost.** After such a change of columns, each fetch formats the plan. A scan that passes all columns to its parent fails although the
query does not name the dropped one. Not measured.

**Test.** `test_only_cursor_that_uses_a_dropped_type_fails`.

# A reader's cursor failed with XX000 after DROP TYPE

**Found by** a developer (a model), who reproduced a lead of an earlier review.

**Symptom.** After `DROP TYPE ... CASCADE` on the writer and another statement on the reader, `FETCH` raised `cache lookup failed for type`.

**Cause.** On the writer, the cursor's lock delays the drop of the column or view. A reader's cursor keeps its rows, but looks up their types in
the newer catalogs.

**Fix.** If the columns of one of the plan's relations changed, each fetch checks that the plan's types still exist, and raises `40001`.
It also runs at Parse and Bind of a `FETCH`, because Describe precedes the executor.

**Regression.** An independent tester (a model) showed that `sum(id)` failed after the drop of another column's type, because a scan passes all
columns to an aggregate. A column that a node only passes on now counts only if it is in the result.

**Siblings.** The same tester got `XX000` for a row constructor's type, a collation and a function. While a query runs in catalogs that changed after its
snapshot, an error context callback now gives each failed cache lookup the code `40001`. It changes only errors, so it fails no working query.

**Cost.** After such a change of columns, each fetch formats the plan. Not measured.

**Tests.** `test_only_cursor_that_uses_a_dropped_type_fails` and `test_cursor_that_looks_up_a_dropped_object_conflicts`.

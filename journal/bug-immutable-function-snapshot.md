# An `IMMUTABLE` function in a reader's cursor saw newer rows

**Found by** a model, as a lead that a new test then reproduced.

**Symptom.** A cursor's function counted the rows of a table as of a later statement.

**Cause.** The planner runs at the view's LSN, because it reads the files that the catalogs name. Functions that it folded into
constants inherited that snapshot.

**Fix.** A hook in `evaluate_expr` restores the LSN of the query's snapshot. That LSN is stored in the planner's snapshot itself, so an
error leaves no state behind.

**Cost.** One hook call for each folded expression. Not measured.

**Test.** `test_immutable_function_in_cursor_reads_the_rows_of_its_snapshot`.

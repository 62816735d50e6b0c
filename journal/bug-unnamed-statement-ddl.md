# An unprepared query on a reader failed with `0A000` during DDL

**Found by** an independent tester (a model) of the clients.

**Symptom.** `SELECT *` with parameters failed with "cached plan must not change result type" while the writer added columns.

**Cause.** Parse and Bind each take a fresh LSN. On the writer, the lock from Parse delays the DDL.

**Fix.** The unnamed statement's result type is fixed only by its first Describe or Bind. Reusing the LSN of Parse was rejected, because
Bind can arrive much later and must be fresh. A client that has described the statement still gets the error.

**Cost.** None.

**Test.** `test_unnamed_statement_gets_a_new_column_unless_it_was_described`.

# A procedure on a reader read stale data after its COMMIT

**Found by** an independent tester (a model) of the readers.

**Symptom.** A `DO` block imported a snapshot, committed, and still read 1000 instead of 750. Without an import, every transaction of a
procedure had the LSN of the `CALL`, so a polling loop never ended.

**Cause.** Only a top-level statement selected a view.

**Fix.** `COMMIT` and `ROLLBACK` in a procedure select one too, and release the old history. No executor runs at that point, because
PostgreSQL has stored the rows of open loops. Queries between two such commands still share one LSN, like those of one statement.

**Cost.** One freshness wait for each transaction of a procedure, which can fail with `57P03`. Not measured.

**Tests.** `test_each_transaction_of_a_procedure_is_fresh`, `test_imported_snapshot_ends_with_its_transaction_in_a_procedure`.

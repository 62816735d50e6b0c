# Statements that need no writer wait in a log outage right after DDL (open)

**Found by** an independent tester (a model) of the readers.

**Symptom.** If the log nodes stop right after DDL, `FETCH` of a `WITH HOLD` cursor with an enum column blocks, and so does `COMMIT` with an
`ON COMMIT DROP` table, which ignores `statement_timeout`. A superuser's `REPEATABLE READ` query sometimes fails with `57P03`.

**Cause.** Without a snapshot, such a statement moves the view to the replay LSN, and then needs catalog pages whose WAL storage lacks. The superuser's
query falls back to the replay LSN only if no writer answers, and not if replay cannot reach the writer's answer.

**Not fixed.** The view would have to be an LSN that all shards have applied and whose history is retained. No fix was attempted.

**Test.** `test_held_cursor_survives_a_log_outage_with_a_type_that_storage_lacks` is an expected failure.

# Statements that need no writer wait in a log outage right after DDL (open)

**Found by** an independent tester (a model) of the readers.

**Symptom.** If the log nodes stop right after DDL, `FETCH` of a `WITH HOLD` cursor with an enum column blocks, and so does `COMMIT` with an
`ON COMMIT DROP` table, which ignores `statement_timeout`. A [related failure](bug-superuser-snapshot-in-log-outage.md) is fixed.

**Cause.** Without a snapshot, such a statement moves the view to the replay LSN, and then needs catalog pages whose WAL storage lacks.

**Not fixed.** The view would have to be an LSN that all shards have applied and whose history is retained. Keeping the session's previous view is not enough:
it can be that of an `as_of`, in which [`COMMIT` lacks newer objects](bug-deferred-constraint-catalogs.md), and its history is no longer held. No fix was attempted.

**Tests.** `test_held_cursor_survives_a_log_outage_with_a_type_that_storage_lacks` and
`test_commit_drops_a_temporary_table_after_ddl_that_storage_lacks` are expected failures.

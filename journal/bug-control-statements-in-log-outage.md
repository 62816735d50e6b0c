# Statements that need no writer waited in a log outage right after DDL

**Found by** an independent tester (a model) of the readers.

**Symptom.** If the log nodes stop right after DDL, `FETCH` of a `WITH HOLD` cursor with an enum column blocks, and so does `COMMIT` with an
`ON COMMIT DROP` table, which ignores `statement_timeout`. A [related failure](bug-superuser-snapshot-in-log-outage.md) is fixed.

**Cause.** Without a snapshot, such a statement moves the view to the replay LSN, and then needs catalog pages whose WAL storage lacks.

**Fix.** The reader already polls each shard twice a second, and now publishes the lowest applied LSN. In a session with temporary tables or such cursors, transaction control and `FETCH` use that LSN, or
the session's last fresh one if it is later, so that all objects that the session has seen exist.

**Rejected.** The session's previous view can be that of an `as_of`, in which [`COMMIT` lacks newer objects](bug-deferred-constraint-catalogs.md). Asking storage in each statement would add its batch interval to it.

**Limit.** A session that has itself run a statement between the DDL and the outage keeps that LSN, and can still wait.

**Cost.** A held cursor can show a renamed enum label about half a second later.

**Tests.** `test_commit_drops_a_temporary_table_after_ddl_that_storage_lacks` and `test_held_cursor_survives_a_log_outage_with_a_type_that_storage_lacks`. The second used to pause the storage nodes during
the `FETCH`, so that no page of any LSN could be read. It now cuts them off from the log. `test_commit_drops_a_temporary_table_after_a_query_of_ddl_that_storage_lacks` is an expected failure.

# A log outage right after DDL blocked a reader's FETCH

**Found by** an independent tester (a model) of the readers.

**Symptom.** The writer created tables, the log nodes stopped, and a transaction with a cursor ran `SELECT 1` before the lease expired. `FETCH` then waited
180 s and failed with `58030`. In a plain role's `REPEATABLE READ` transaction, so did `SELECT 1`.

**Cause.** The statement moved the view to catalog pages whose WAL storage lacked, and the view stayed there. The comparison of access also did not
count as needing a writer, so its page wait never checked freshness.

**A weakened test.** `test_plain_role_fetches_in_a_log_outage_and_keeps_its_snapshot` had been changed to wait for the lease's expiry first, which hid this.
That change is undone, and the test now runs DDL right before the outage.

**Fix.** While the session has a snapshot, the view advances across a catalog change only after storage has the new LSN. After
`lakeshared.freshness_timeout`, the statement checks freshness again, and fails with `57P03` with the view unmoved. If a writer answers, it continues, because one
lagging shard must not stop it. Uncommitted DDL blocked `FETCH` too and has no invalidations, so the startup process also records the last change of a catalog page.

**Limit.** It recognizes a catalog by its original file number, so it misses uncommitted changes that touch only rewritten catalogs. Waiting at every
statement would cover those, but would add storage's batch interval of 20 ms to each statement of a loop over a cursor.

**Cost.** One round trip to each shard, and up to that interval, for the first statement after a catalog change in a transaction with a cursor or portal.
Up to 10 s by default while a shard lags. Not measured.

**Tests.** The one above, and `test_cursor_survives_a_log_outage_with_ddl_that_storage_lacks`.

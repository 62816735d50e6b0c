# A reader's snapshot had no pages after a log outage

**Found by** an intermittent failure of `test_statements_fail_while_freshness_is_unknown[log]`.

**Symptom.** Transactions that have their snapshot are promised to keep working while freshness is unknown. If all log nodes paused right
after the snapshot, a read waited for 180 s and failed with `58030`.

**Cause.** A reader gets WAL every 250 µs and storage every 20 ms, so the snapshot's last records had not reached storage.
An earlier change only made the test wait for storage.

**Fix.** A `REPEATABLE READ` snapshot, a cursor and a named portal wait until one follower of each shard has applied their LSN. The test's
own wait is gone.

**A weakened test.** The first version turned autovacuum off in the test, and raised its timeout. An independent reviewer (a model) objected,
and both changes are undone. The first hid a bug: a *new* statement that got its LSN before the lease expired waited 180 s for a page, and failed
with `58030` instead of `57P03`. A long page wait now checks freshness again. The second hid that the snapshot waited only a tenth of
`lakeshared.freshness_timeout`; it now waits all of it. The new check at first also failed a `FETCH` from a function's cursor, as a tester (a model)
found. It now applies only to statements that take a new LSN (`test_cursor_of_a_function_waits_for_storage_without_a_writer`).

**What no fix can give.**

- If storage was down, or restarts during the outage, the WAL exists only on the unreachable log nodes. The read then fails with `58030`
  (`test_read_fails_while_storage_lacks_its_wal`). The wait has a timeout, because one lagging shard must not stop queries that do not need it.
- A revocation must apply to an open transaction, and a reader without a writer cannot know that there was none. So only a superuser's
  transaction starts new statements during the outage. `FETCH` works for every role.

**Cost.** One round trip to each shard for each such snapshot, and up to 10 s by default while a shard lags. Not measured.

**Tests.** `test_snapshot_is_readable_if_the_log_stops_right_after_it`, `test_snapshot_waits_for_storage_that_lags_for_seconds` and
`test_statement_whose_wal_storage_lacks_fails_when_the_lease_expires`.

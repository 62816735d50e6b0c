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

**Why the two promises exclude each other.** 0.1.0 let every open transaction continue, and documented that revocations do not affect it. That
second half was reported as a bug and fixed. Now take two runs. In the first, the log is down. In the second, a partition cuts the reader
off from the log and the writers, and a `REVOKE` is acknowledged on the other side. The reader gets the same messages in both, so it either
answers in both, with a revoked privilege in the second, or refuses in both. These designs do not escape that:

| Design | Why not |
|---|---|
| `REVOKE` waits for every reader's acknowledgement | One unreachable reader blocks revocations and most DDL without a bound, although DDL is promised not to wait for readers |
| The reader holds a lease that `REVOKE` waits out | The reader must still stop when its lease expires |
| The writer tells the reader that it has lost its majority | A standby can have been elected on the other side |
| The reader asks a log majority instead of the writer | That helps only while the log is up and the writer is down, and it is a new protocol |

A superuser's exception has the price that this argument predicts: while no writer answers, its open transaction does not learn of
its own loss of `SUPERUSER`. `docs/readers.md` says so. Another role loses only the statement if it has a savepoint
(`test_plain_role_fetches_in_a_log_outage_and_keeps_its_snapshot`).

**Cost.** One round trip to each shard for each such snapshot, and up to 10 s by default while a shard lags. Not measured.

**Tests.** `test_snapshot_is_readable_if_the_log_stops_right_after_it`, `test_snapshot_waits_for_storage_that_lags_for_seconds` and
`test_statement_whose_wal_storage_lacks_fails_when_the_lease_expires`.

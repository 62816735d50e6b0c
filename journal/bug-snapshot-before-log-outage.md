# A reader's snapshot had no pages after a log outage

**Found by** an intermittent failure of `test_statements_fail_while_freshness_is_unknown[log]`.

**Symptom.** Transactions that have their snapshot are promised to keep working while freshness is unknown. If all log nodes paused right
after the snapshot, a read waited for 180 s and failed with `58030`.

**Cause.** A reader gets WAL every 250 µs and storage every 20 ms, so the snapshot's last records had not reached storage.
An earlier change only made the test wait for storage.

**Fix.** A `REPEATABLE READ` snapshot, a cursor and a named portal wait until one follower of each shard has applied their LSN. The test's
own wait is gone. It now turns autovacuum off, whose commit just before the pause gave a *new* statement `58030` instead of `57P03`.

**What no fix can give.**

- If storage was down, or restarts during the outage, the WAL exists only on the unreachable log nodes. The read then fails with `58030`
  (`test_read_fails_while_storage_lacks_its_wal`). The wait has a timeout, because one lagging shard must not stop queries that do not need it.
- A revocation must apply to an open transaction, and a reader without a writer cannot know that there was none. So only a superuser's
  transaction starts new statements during the outage. `FETCH` works for every role.

**Cost.** One round trip to each shard for each such snapshot, and up to 1 s by default while a shard lags. Not measured.

**Test.** `test_snapshot_is_readable_if_the_log_stops_right_after_it`.

# `pg_xact_status` called a lost transaction committed

**Found by.** An independent tester (a model) of the log.

**Symptom.** A client read its XID, got 08007, and after the failover was told `committed` for a payment that was lost.

**Cause.** A writer assigned XIDs that no log record named, and its successor continued after the newest one in the log.

**Fix.** Each logged XID implicitly reserves the next 2,048, and a new writer's first checkpoint skips them. Commits
extend the reservation. A backend beyond it flushes an empty record with its XID first. The range ends with its CLOG
page, so PostgreSQL still logs the creation of each page. No format changes.

**Rejected.** A flush in `pg_current_xact_id()` costs each caller a round trip and misses `xmin`. Skipping XIDs inside
PostgreSQL would leave them running forever on readers.

**Cost.** One extra log round trip for a term's first XID, at each CLOG page (32,768 XIDs), and after 2,048 XIDs without
a commit; not measured. Each start skips up to 2,048 XIDs.

**Test.** `test_transaction_status_resolves_a_lost_commit` in `tests/test_commit_outcome.py`. It also runs at 2^32,
where a suspected gap in the reservation did not reproduce.

# An older snapshot saw a `pg_surgery` change only in the writer's pages

**Found by** an independent tester (a model) of the manual's caveats.

**Symptom.** After `heap_force_kill`, one `REPEATABLE READ` transaction counted 299,999 rows on pages and 300,000 in a cached aggregate. A reader at its LSN counted 300,000.

**Cause.** The change has no XID, so the writer's current page cannot hide it.

**Fix.** Patch 0130 publishes the change's LSN for its table before the page is unlocked. After each run of a query, and after `COPY TO`, an older snapshot of that table gets `40001`.
A query that has begun tolerates its own session's changes, because the usual recipe takes the TIDs from a scan of the same table.

**Rejected.** A wait for older snapshots misses those that are taken during the wait. A check at each page misses a row whose index entry `VACUUM` has removed since.

**Cost.** One atomic load for each check. The function waits for the log after each changed page, not once. PostgreSQL's own catalog scans are not checked.

**Tests.** `tests/test_surgery.py`. It replaces an expected failure that accepted no refusal.

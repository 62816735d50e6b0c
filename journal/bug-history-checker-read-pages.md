# The history checker's columnar reads took the row path

**Found by.** `test_seeded_bug_is_reported[no_freshness_wait]`.

**Symptom.** The checker no longer reported stale scans under its `freshness` rule.

**Cause.** A new rule sent choices among rows to pages in any statement with a function that is not built in. The
checker's reads combine `json_agg` with `lakeshared.snapshot_lsn()`, and `require` allows that row path.

**Fix.** The extension's own functions no longer count. A test now checks the path of the checker's reads directly.

**Cost.** None.

**Test.** `tests/test_history_queries.py`.

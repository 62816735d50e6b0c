# A cancelled rewrite of `pg_class` broke its session

**Found by** an independent tester (a model) of client histories.

**How it showed.** After a timeout or a failed page read inside `VACUUM FULL pg_class`, the session's queries failed with `58030` or `42P01` until it
reconnected: after 148 of 624 cancellations, and after 85 of 2,345 on stock PostgreSQL.

**Cause.** The end of a command rebuilds cache entries from uncommitted catalog rows, and only then marks its invalidation messages as processed.
An abort repeats only the marked ones.

**Fix.** Patch `0003` has an abort process the current command's messages too.

**Cost.** An abort can invalidate a few more of its session's cache entries.

**Test.** `test_session_survives_a_cancelled_catalog_rewrite` in `tests/test_pages.py`.

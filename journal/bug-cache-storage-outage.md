# During a storage outage, another query's cached state blocked an aggregation

**Found by** an independent tester (a model) of SQL.

**Symptom.** With the storage nodes paused, `count(*) ... GROUP BY` answered at once without the aggregate cache. With it, the query waited until `statement_timeout`.

**Cause.** A finer state also read a column with a new TOAST value, which only storage nodes have. `tolerate_error` returned that `Unavailable` instead of counting a miss, so the backend read pages.

**Fix.** A storage outage in the cache's work is a miss, and the query scans. Other outages still end the query, because its scan would wait for the same timeout again.

**Cost.** The first such query still waits until its scan node has detected the outage.

**Test.** `test_storage_outage_fails_no_query_that_a_scan_answers` in `tests/test_aggregate_cache_isolation.py`.

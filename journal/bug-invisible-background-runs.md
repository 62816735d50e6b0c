# The aggregate cache's background runs could not be seen or stopped

**Found by** an independent tester (a model) of the aggregate cache.

**Symptom.** A run used a scan node's cores until its [budget](bug-cache-without-budget.md) ended, also after `DROP TABLE`, while `lakeshared.scans` was empty.

**Cause.** Only admitted queries were listed, and nothing set a run's cancel flag. A run holds no lock in PostgreSQL.

**Fix.** A node lists its runs after its queries, and checks each second that their tables still exist. `lakeshared cancel-background-runs` stops them.
A run has `pid` 0, because `pg_cancel_backend` of the session that started it would cancel an unrelated statement.

**Cost.** Runs now count as running queries in the status and the metrics. Later misses can start a cancelled run again.

**Test.** `tests/test_aggregate_cache_runs.py`.

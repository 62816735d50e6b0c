# The aggregate cache's work had no bound

**Found by** an independent tester (a model) of the aggregate cache.

**Symptom.** A 3 ms join exceeded 30 s once its filters became group keys. A 10 ms join exceeded 20 s after 82,000 updates of one row on each side. A
cheap count exhausted its CPU limit on another role's expensive state.

**Cause.** Admission used estimates that count scanned rows and changes, but not a join's pairs or an expression's cost.

**Fix.** All of the cache's work runs under a CPU budget, which the ticket carries to other nodes. Beyond it, the query scans, and the state is
dropped or marked as slow. Background runs have a budget too.

**Cost.** An abandoned attempt wastes up to eight times the scan's CPU time, or 250 ms, and later attempts back off.

**Test.** The last three tests of `tests/test_aggregate_cache_isolation.py`.

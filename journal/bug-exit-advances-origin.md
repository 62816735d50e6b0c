# A stop made a subscription skip a transaction

**Found by.** An independent tester (a model) of the fixes to replication origins.

**Symptom.** The writer stopped while a deferred trigger ran in an apply worker that had a temporary table. That
transaction was never applied. Unpatched PostgreSQL 17 does the same.

**Cause.** The exit callback that drops temporary tables aborts the open transaction and commits another. It runs before
the worker's callback that resets the origin's position, so both recorded it.

**Fix.** A process clears the position when it begins to exit, before any callback.

**Cost.** None.

**Test.** `test_stop_during_a_trigger_with_a_temporary_table_skips_no_transaction`.

# A subscription skipped a transaction

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A deferred trigger with an `EXCEPTION` clause rejected a replicated transaction once, and it was never
applied. PostgreSQL 17.10 does the same.

**Cause.** The apply worker sets the origin LSN before deferred triggers run, and a subtransaction's abort advanced the
origin to it, in memory and in the abort record.

**Fix.** Patch 0004 keeps the origin out of both.

**Cost.** None.

**Test.** `test_failed_deferred_trigger_skips_no_transaction` in `tests/test_logical_replication.py`, with and without a
restart.

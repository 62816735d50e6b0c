# A log outage during the creation of a slot crashed the writer

**Found by** an independent tester (a model) of client histories.

**How it showed.** `CREATE_REPLICATION_SLOT` waited for an open transaction, and got `57P03` during a log outage. That transaction's `COMMIT` later
crashed in `GrantLock`, and the writer restarted.

**Cause.** The error left the WAL sender in the lock's wait queue. A transaction's abort removes that entry, but this command has no transaction.

**Fix.** The interrupt hook calls `LockErrorCleanup` before it raises the error, as PostgreSQL does for a cancellation.

**Cost.** None.

**Test.** `test_refused_slot_creation_leaves_the_lock_queue` in `tests/test_log_outages.py`.

# The lease check raised errors inside `GetSnapshotData`

**Found by.** Independent testers (models) of the log, the clients, the hooks and the history.

**Symptom.** After a 5 s log outage: a SERIALIZABLE write skew, SERIALIZABLE transactions that hung forever, a stale
cached plan with a committed foreign key violation, 57P03 for a saved commit, a lost notification, and refused
REPEATABLE READ reads.

**Cause.** Three callers do not tolerate an error there. `predicate.c` has allocated a transaction entry that then
leaks. An invalidation message has left the queue before its relcache rebuild takes a catalog snapshot. Notifications
are delivered between a commit and ReadyForQuery.

**Fix.** The check runs at the top of `GetTransactionSnapshot` and `GetLatestSnapshot`, and at session start. A live
lease at any moment after the statement began proves that a later snapshot is fresh. Catalog snapshots and notification
delivery have no check. Any other error in a rebuild, such as a cancelled page read or a lock timeout, lost the message
too, also after a queue overflow. Patch 0002 resets all caches after such an error.

**Rejected.** A check after the snapshot: `ROLLBACK TO SAVEPOINT` would keep a refused REPEATABLE READ snapshot.

**Cost.** One `sigsetjmp` for each invalidation message; not measured. `SET ROLE` and other commands without a snapshot
can read a deposed writer's catalog, as they already could from their caches.

**Test.** The first four tests of `tests/test_log_outages.py`.

# A stop just after an election kept the lease

**Found by.** An independent tester (a model) of the fix for [lowered leases](bug-lowered-lease.md).

**Symptom.** A writer got SIGTERM after it had won, but before it started PostgreSQL. The next writer waited for the whole `log.lease`.

**Cause.** The thread that fetches the start state owned the term, and the launcher exited without it.

**Fix.** The launcher's main thread owns the term. It releases the lease at a stop, and also if the fetch fails.

**Limit.** A stop during the election itself [was fixed later](bug-stop-during-election.md).

**Cost.** Up to one more poll interval, 10 ms, in a failover.

**Test.** `test_restart_after_a_clean_stop_uses_a_lowered_lease` in `tests/test_writer_failover.py`.

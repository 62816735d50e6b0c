# Polling waits hung without a log majority

**Found by.** An independent tester (a model) of the writer's fixes. `DROP DATABASE` was its lead, and reproduced.

**Symptom.** A lock waiter with `client_connection_check_interval` below 250 ms got no error. Nor did a `DROP
SUBSCRIPTION`, `DROP DATABASE` or `DROP TABLESPACE` that waited for a blocked process.

**Cause.** `check_wait` ran only after 250 ms without a wakeup, and never in a wait with a timeout.

**Fix.** `WaitLatch` calls it in every wait of a client's backend. A call that ends by its timeout or by an interrupt
passes its elapsed time to the next call with the same wait event.

**Rejected.** Checking at every wakeup, or from a timer. A parallel query at a `REPEATABLE READ` snapshot makes progress
through many short waits, and would have been refused.

**Cost.** One clock read for each latch wait; not measured.

**Test.** `test_lock_wait_with_frequent_connection_checks_gets_an_error` and
`test_drop_subscription_whose_worker_cannot_exit_gets_an_error` in `tests/test_log_outages.py`, and
`test_drop_is_not_refused_after_an_irreversible_step` in `tests/test_commit_outcome.py`.

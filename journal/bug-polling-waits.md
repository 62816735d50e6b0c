# Polling waits hang without a log majority (open)

**Found by.** An independent tester (a model) of the writer's fixes.

**Symptom.** A lock waiter with `client_connection_check_interval` below 250 ms gets no error, nor does a `DROP
SUBSCRIPTION` whose apply worker waits for its commit.

**Suspected cause.** `check_wait` runs only after 250 ms without a wakeup, and never in a wait with a timeout.

**Fix.** None was attempted. A timer for each statement would cover both.

**Test.** `test_lock_wait_with_frequent_connection_checks_gets_an_error` in `tests/test_log_outages.py`, an expected
failure.

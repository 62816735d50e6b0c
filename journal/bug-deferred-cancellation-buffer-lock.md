# A deferred cancellation did not end a page wait under a buffer lock

**Found by.** An independent tester (a model) of the fix for [deferred cancellations](bug-deferred-cancellation-lost.md).

**Symptom.** `statement_timeout` expired during a procedure's `COMMIT`. Its next step, a GIN scan, kept waiting for paused storage nodes.

**Cause.** Only interrupt processing counted the intervals of the delay, and a buffer lock holds interrupts off.

**Fix.** The wait for storage counts them too. It is the only wait that a cancellation can end while interrupts are held off.

**Rejected.** Counting in the signal handler could cancel the client's next request, just before PostgreSQL sets its start time.

**Cost.** None.

**Test.** `test_late_cancellation_ends_a_page_wait_under_a_buffer_lock` in `tests/test_commit_outcome.py`.

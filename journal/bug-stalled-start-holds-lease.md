# A stalled start held the lease forever

**Found by.** A review (by a model) of the limits that the documents stated.

**Symptom.** If PostgreSQL blocked during its start, for example on a file, no standby took over.

**Cause.** The launcher renewed the lease without a timeout.

**Fix.** After 30 s without a resumed term, it kills the server, releases the lease and waits 2 s before it campaigns. The
timeout doubles each time, so a start that is only slow succeeds in the end.

**Cost.** A start that needs over 30 s is repeated.

**Test.** `test_standby_replaces_a_writer_whose_start_stalls` in `tests/test_writer_failover.py`.

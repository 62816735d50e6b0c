# Tests took a reused process ID for a running process

**Found by.** A repeated run of the test suite on a loaded machine.

**Symptom.** A test waited 120 s for PostgreSQL to exit, although its log showed the completed shutdown.

**Cause.** The test compared process IDs only. With 32,768 IDs, parallel clusters use all of them within seconds, and a
thread's ID has an entry in `/proc` too. The reuse is inferred: the other process had ended by the time of the analysis.

**Fix.** `watch_processes` records each process's start time beforehand, and replaces the check by ID in all tests.

**Cost.** None.

**Test.** `test_idle_connection_does_not_delay_an_immediate_shutdown` in `tests/test_writer_restart.py`, and the other
callers.

# `verify` reported a database that was dropped while it ran

**Found by.** An independent tester (a model) of client histories.

**Symptom.** It exited with 1 on an intact cluster.

**Cause.** It listed the databases once, and counted each error as a problem.

**Fix.** After a problem, it lists them again, and discards the problems of one that is gone.

**Cost.** None.

**Test.** `test_verify_skips_a_database_that_is_dropped_meanwhile` in `tests/test_tool_sessions.py`.

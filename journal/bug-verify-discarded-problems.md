# `verify` discarded the problems that it had found

**Found by.** An independent tester (a model), from reading the code.

**Symptom.** If the server stopped, `verify` printed only a connection error. It still exited with 1.

**Cause.** Problems were printed last, and an error of the second listing of databases, or of the object store, returned earlier.
A mismatch in a database that was then dropped was discarded too.

**Fix.** Problems are printed before any error. A failed listing discards nothing, and no mismatch is ever discarded.

**Cost.** None.

**Test.** `test_verify_prints_its_problems_after_the_server_stops` in `tests/test_tool_sessions.py`.

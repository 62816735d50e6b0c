# Commands fail after `DROP EXTENSION lakeshared` (open)

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `flush` fails, and `status` shows the writer as unavailable.

**Cause.** Both call the extension's functions in the database that the server selects.

**Fix.** None was attempted.

**Test.** `test_flush_works_after_the_extension_is_dropped` in `tests/test_tool_sessions.py`, an expected failure.

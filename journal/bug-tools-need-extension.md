# Commands failed after `DROP EXTENSION lakeshared`

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `flush` failed, and `status` showed the writer as unavailable.

**Cause.** Both called `lakeshared.snapshot_lsn()` in the database that the server selects. So did `restore` and `iceberg publish`.

**Fix.** They read the same value from a read-only setting, which the library defines in every database.

**Cost.** None measured.

**Test.** `test_commands_work_after_the_extension_is_dropped` in `tests/test_tool_sessions.py`.

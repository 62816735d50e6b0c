# Commands failed if their database was dropped during the login

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Without the database `postgres`, 5 of 104 runs of `flush` failed while databases were created and dropped.

**Cause.** The server selects a database before it locks it.

**Fix.** A login that finds no database is attempted up to five times.

**Cost.** None measured. A forced drop after the login still ends the command's session.

**Test.** `test_flush_selects_another_database_if_one_is_dropped_during_its_login` in `tests/test_tool_sessions.py`.

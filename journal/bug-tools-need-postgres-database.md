# Commands and health checks needed the database `postgres`

**Found by.** An independent tester (a model) of restores.

**Symptom.** After that database was renamed, dropped or closed to connections, `flush`, `verify`, `restore` and `local up`
failed, and working servers were `unavailable`.

**Cause.** Every tool session named it.

**Fix.** A session that needs no particular database lets the server select one after the login: `postgres`, another database, or
last a template. A fallback to `template1` in the client was rejected, because its sessions and `CREATE DATABASE` wait for each
other.

**Cost.** Each such login scans `pg_database`.

**Test.** `test_commands_work_without_the_database_postgres` in `tests/test_tool_sessions.py`.

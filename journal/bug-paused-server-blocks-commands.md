# Commands hung on a paused writer or reader

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `flush`, `verify` and `iceberg publish` did not end, although another writer and reader worked.

**Cause.** The client library's `connect_timeout` covers only the TCP connection, which the kernel accepts for a paused server.

**Fix.** After 10 s without an answer, the next server is tried too, and the first session wins. A slow server keeps its attempt,
for two more minutes.

**Cost.** 10 s for each paused server and connection. A [later fix](bug-server-pauses-after-login.md) covers a server that pauses after the login.

**Test.** `test_commands_skip_paused_servers` in `tests/test_tool_sessions.py`.

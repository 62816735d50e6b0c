# Commands hung on a server that paused after the login

**Found by.** A developer (a model), as the remainder of [the fix for paused servers](bug-paused-server-blocks-commands.md).

**Symptom.** `verify` did not end while its server was paused. `flush`, `iceberg publish` and `local up` use the same client.

**Cause.** The blocking client library waits for a response without a timeout, and the kernel answers TCP keepalives for a paused process.

**Fix.** Each session has a watchdog. Every 5 s it sends the server a request that needs no login, on a new connection. After two
consecutive timeouts of 15 s it closes the session, and the command fails.

**Rejected.** A statement timeout, because `verify` and `iceberg publish` can run one statement for hours.

**Cost.** One short connection every 5 s. The command does not continue on another server, so it must be repeated. A single paused backend
of a responsive server is treated like a long statement.

**Test.** `test_commands_fail_only_if_their_server_pauses_after_the_login` in `tests/test_tool_sessions.py`.

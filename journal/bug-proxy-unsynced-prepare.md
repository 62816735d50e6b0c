# An idle asyncpg client keeps its server connection

**Found by.** An independent tester (a model) of the proxy and of drivers.

**Symptom.** After `await connection.prepare(...)`, an idle client blocked other logins in a full pool, and a switchover disconnected it.

**Cause.** asyncpg ends Parse and Describe with a Flush, so the server has an open implicit transaction until the next Sync.

**Failed attempt.** The proxy sent a Sync of its own, and hid the reply, if a transaction had had only successful Parse, Describe and Close messages and the client was silent for 1 s.
An independent tester (a model) of that fix showed a worse bug. If `statement_timeout` expired before that Sync, the server answered it with an error. The client took that for the result of its next
`INSERT`, which committed. The change was undone.

**Open.** Hiding that error too is untried. It would have to match what a direct session does with the same timeout. `idle_session_timeout` also began to apply after the injected Sync.

**Test.** `test_session_moves_after_a_preparation_without_a_sync` in `tests/test_proxy_moves.py` is an expected failure.

# An idle asyncpg client kept its server connection

**Found by.** An independent tester (a model) of the proxy and of drivers.

**Symptom.** After `await connection.prepare(...)`, an idle client blocked other logins in a full pool, and a switchover disconnected it.

**Cause.** asyncpg ends Parse and Describe with a Flush, so the server has an open implicit transaction until the next Sync.

**Fix.** If a transaction has had only successful Parse, Describe and Close messages, and the client is silent for 1 s, the proxy sends a Sync and hides its reply.
Without the delay, asyncpg's ordinary queries could move between their Parse and their Bind.

**Cost.** The statement's locks end earlier than in a direct session, so DDL can make its first execution fail with `0A000`.

**Test.** `test_session_moves_after_a_preparation_without_a_sync` in `tests/test_proxy_moves.py`, and a unit test of `tracker.rs`.

# A moved session silently changed

**Found by.** Independent testers (models) of the proxy.

**Symptom.** After a switchover or an eviction from a full pool:

- A prepared `SELECT *` swapped `fee` and `balance` in JDBC and asyncpg, an `INSERT` stored other literals, and one became a no-op after a failed `DEALLOCATE`.
- The session took a later `ALTER ROLE ... SET`, continued in another database of the same name, missed a ParameterStatus, had a real setting rounded to six digits,
  or got a login trigger's ID from `lastval()`.
- Valid sessions ended or blocked others, because the proxy's queries ran under the client's role, isolation level and `DEFERRABLE`. A dropped temporary table pinned for good.

**Cause.** The proxy rebuilt the session with SQL from text, and assumed that the result was the same. It also kept its own list of statements, which it changed before the server had accepted a message.

**Fix.** The servers export and import the state, in a protocol message that patch 0615 adds, without SQL or a snapshot. `import_session` reads the state back, and fails unless it is equal.
A reused connection that fails is replaced, and a failure on a new one ends the session. A moved session's login applies its original defaults and runs no trigger.
A statement is restored as an invalidated plan source with its original result description, so PostgreSQL's own check raises `0A000`. The proxy keeps no list and inserts no message.

| Option | Result |
|---|---|
| Compare more columns of `pg_prepared_statements` in the proxy | It has no names, modifiers or collations, and no unnamed statement. The proxy would still guess which messages the server accepts |
| Prepare each statement again at the move | Takes locks, and fails for a dropped table that the client never uses again |
| Move the analyzed query tree | Nothing tells the next backend which DDL it has missed |
| End each session whose defaults have changed | One `ALTER ROLE` would make the next switchover disconnect everyone. It remains the rule for servers of the previous release |

A new analysis can resolve a name to a newer object, and `'now'` to a later time. PostgreSQL does the same after any invalidation.

**Cost.** Each move transfers and parses all prepared statements of the session, not only those that it uses. Two clients alternated on one server connection, on a shared 32-vCPU machine with a load
of about 35. These are the medians of 600 requests, in three alternating runs:

| Prepared statements of each client | Before, µs | After, µs |
|---|---|---|
| 0 | 817 to 926 | 873 to 938 |
| 20 | 1,051 to 1,159 | 2,021 to 2,218 |
| 250 | 632 to 1,138 | 5,567 to 9,340 |

Each Parse also records nine settings. A round trip with a Parse and no move took 54 to 100 µs before and 44 to 114 after; it was slower in six of nine runs, by 11 to 56 µs.

**Test.** `test_proxy_moves.py`, `test_proxy_mixed_releases.py`, and `test_proxy_differential.py`, which compares each reply of generated sessions with a direct connection's. Before the fix,
all 12 of its seeds failed: one accepted a duplicate Parse, one lost a statement with a long name, and ten kept their connection after a skipped Query or a `COPY`.
Limited to settings, its generator found the rounded value and the changed defaults. After the fix, 120 seeds passed.
JDBC 42.5.5 and asyncpg 0.32 returned `fee = 1000` before, and `fee = 5` after.

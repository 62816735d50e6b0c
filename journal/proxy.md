# The proxy

**Problem.** Clients listed every writer, a new standby needed new connection strings, a switchover ended every session, and a server takes 500 connections.

| Option | Why it lost |
|---|---|
| PgBouncer with transaction pooling | It tracks only a few settings. Any other `SET`, such as a role, a tenant for row-level security or `lakeshared.as_of`, stays on the server connection for the next client. Resetting after each transaction loses it silently instead |
| PgBouncer with session pooling, or a TCP forwarder | No more clients than server connections, and no session survives a switchover |
| The `pgwire` crate | It is built for servers that answer queries themselves, while a proxy passes nearly all messages on undecoded |
| `postgres-protocol`, which the project already links, with `tokio` and `rustls` | Chosen. Only the SCRAM exchange from a stored verifier had to be written |

`bench.proxy --pgbouncer` measured the first against the last, with 100 server connections and PgBouncer 1.18, on 32 cores at a load average near 100. The other two were not run.

| | Direct | Proxy | PgBouncer |
|---|---|---|---|
| `SELECT 1` at 2,000/s, p50 of three runs | 520, 226, 286 µs | 401, 280, 375 µs | 413, 244, 503 µs |
| The same, p99 | 15, 14, 6 ms | 5, 10, 6 ms | 10, 7, 15 ms |
| 10,000 clients in turn read their own setting, p50 (one run) | | 747 µs | 63 µs |
| Clients that got a wrong value | | 0 | 9,999 |

The noise exceeds the added latency in the first two rows. In two runs each, a switchover paused commits for 1.1 and 1.3 s without an error, and a killed writer for 2.8 s.

**Move a session only on demand.** A client keeps its connection until another waits, so a pool that is large enough adds no query. A move costs one query that exports the
session, and one round trip for `DISCARD ALL` and the import. The server reports the changed settings itself, because parsing SQL in the proxy would miss `set_config` in functions, and `pg_settings` omits custom
settings. The import is not pipelined with the client's request: if `SET ROLE` failed, that request would run with the wrong role.

**Prepared statements** are prepared again at their first use. PostgreSQL refuses to change a statement's result type, but a new connection does not know the old one, and a client would decode binary rows with
its cached description. So the proxy compares the types, and ends the session.

**Found in tests and review.**

- A client queued on a reader whose connections were all in transactions, while the other reader had an idle one. Selection now prefers a reader with capacity, and a waiting client changes to one.
- A cancellation over TLS failed in libpq, because the proxy closed the socket without TLS's own close message.
- `DISCARD ALL` would undo what a login trigger sets, so connections to such a database are never shared.
- An independent tester (a model) revoked a role's default role, and a new client still got it: `DISCARD ALL` restores the login's values unchecked. Memberships, parameter privileges and connection limits are now part of what must be equal.
- After `COPY FROM` in the extended protocol, the number of replies depends on when the server failed. Such a session is pinned, so that no reply can reach another client.

**Switchover.** The launcher creates a file that each proxy's health check sees, and then waits until those checks' sessions have closed. A fixed delay would be too long for an idle proxy and too short for a busy one.

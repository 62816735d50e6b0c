# State that reached a proxy's next client

**Symptom.** After one client ran `dblink_connect('remote', ...)`, the next client of that server connection could query the remote database. It also saw the names of the previous client's
custom settings, and continued its `random()` sequence after `setseed`. Access rules saw the proxy's address, so a rule that rejected a network did not apply through a proxy. The manual listed these as limits.

**Cause.** `DISCARD ALL` resets only what PostgreSQL's core registers with it. Reading the source for other state of a process found three more: a replication origin, a temporary slot and a running backup.

| Option for libraries | Result |
|---|---|
| Call each known extension's reset function | Any unknown extension still leaks |
| Open a new connection for each move | No leak, but the client silently loses its own `dblink` connection, and each move costs a login |
| Pin on any library | PL/pgSQL, `hstore` and encoding conversions are libraries, so most sessions would be pinned |
| **Pin on any library that is not listed as stateless** | Chosen. An omission costs connections, and leaks nothing |

A hook in `dfmgr.c` reports each library. PostgreSQL looks a C function up once in each process, so later calls cost nothing. `needs_fmgr_hook` would need no patch, but it runs at each `fmgr_info`
and misses `LOAD`. A preloaded library can keep state in its hooks without any call, so its connections are replaced instead of shared.

**Names of settings.** Replacing the connection would cost a login for the commonest use, `SET LOCAL app.tenant`. So the placeholders are freed after `DISCARD ALL`, and recreated for their own client.
An unfinished scan of `pg_settings` has pointers to them, so only a `SET` in its own transaction may free them.

**Addresses.** The proxy adds a startup parameter with the client's address and a keyed hash, and the server substitutes it before it reads its rules. Evaluating the rules in the proxy would be a second
implementation of `hba.c`. Changing the address of an open connection does not work, because a backend frees the parsed rules after its login. So the address is part of what two clients must have in common,
and the pool now picks an idle client with the same login before the one that has been idle longest. The proxy also asks the server before the password exchange, once for each address, role and database:
otherwise a rejected host could tell a right password from a wrong one.

**Compiled code.** The manual also listed that PL/pgSQL functions keep the variable types of their first caller's `search_path`. With one schema for each tenant, that rounded one tenant's
amounts to another's scale. Domain constraints, partition keys and index predicates are cached with their SQL functions inlined and their immutable calls evaluated, and leaked in the same way. Seven tests failed before the fix.

| Option | Result |
|---|---|
| Share a connection only between equal values of `search_path` | Still leaks: the next client can change the value after it has the connection |
| Replace each connection that has called a user's function | A login for each move of any application with a trigger |
| `InvalidateSystemCaches` | Also drops the catalog rows, which depend on no setting, and does not reach PL/pgSQL. Not measured |
| **Drop the relation cache, domain constraints and dictionaries, and mark each PL/pgSQL function as out of date** | Chosen |

PL/pgSQL's table of functions is private, so a plugin records the called ones. A connection is replaced if it has more compiled functions than that, as after `CREATE FUNCTION`.
With 20 clients on 5 connections, the p50 of a point read that needs a move rose from 1,037, 1,062 and 1,026 µs to 1,230, 1,157 and 1,511, in alternating runs on a busy machine.

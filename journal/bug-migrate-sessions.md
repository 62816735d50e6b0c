# `migrate` ran users' code as the superuser, and changed values

**Found by.** Independent testers (models) of `migrate`.

**Symptom.** A `CHECK` constraint made its table's owner a superuser during the copy. Event triggers fired for the command's own statements. `money` of 12.34 became
1234.00, materialized views held totals for UTC, a constraint from PostgreSQL 14 on a column named `system_user` changed its meaning, and a role lost its `ADMIN OPTION`.

**Cause.** The tool's settings applied only to `psql`, only after the login, and lacked those of `sql-client`. `pg_dump` and the subscription had none.

**Fix.**

| Session | Protection |
|---|---|
| Every one, on both servers | Its settings are startup options. On the writer, it has the tools' login and options |
| The subscription's workers | They take their settings from a role of their own, which override the database's |
| `COPY FROM` | With `lakeshared.copy_verbatim` (patch 0613) it runs as the table's owner. `run_functions_as_owner` does not cover a built-in function in a constraint, and an expression can undo `SET ROLE` |
| Queries on the source | Planning calls the functions in indexes and statistics, and a stock server has no hook for that. Such a table is copied without a plan. For its checksum, a change of the catalog that is rolled back hides them |
| The refresh of materialized views | It has the time zone and formats of the view's owner, the database or the source's server |

The fixer (a model) also found that a role's own `search_path` was pasted into `ALTER ROLE` as SQL. Its elements are now literals.
All identifiers are quoted, and grants keep their grantors. `check` lists a domain whose constraint would call a volatile function of a superuser while the schema is
loaded, and `money` with another number of decimal places.

**Failed attempts.** Another tester (a model) broke the first version three times:

- The loading sessions had the tool's output formats, so an index on `bytea::text` missed rows. They now override only what parsing needs.
- A table with a user's function in an index was compared by `COPY`, which omits generated columns.
- The refresh took the time zone of the migration's superuser, or of `PGTZ`.

A third tester (a model) broke the refresh twice. A text search configuration without a schema was not found, so it is now resolved with the owner's search path, in which a fourth tester (a model) showed that `$user` must be the owner.
And a function caught the error of an emptied view, so that its own view stored NULLs. Views that call a user's function are now refreshed again once all are populated.
That does not order a chain of two such views; no test shows that.

**Cost.** A large table with a user's function in an index is copied by one worker, and the source computes such tables' checksums one at a time. The writer must be upgraded before the command.

**Test.** `tests/test_migrate_schemas.py`. The keywords of PostgreSQL 14 were checked with the tester's script, because the tests have no such server.

# `migrate check` accepted databases that then failed

**Found by.** Independent testers (models) of `migrate`.

**Symptom.** `check` passed, and the move failed later, while the source kept WAL or the application was already stopped.

| Trigger | Cause | Fix |
|---|---|---|
| `FORCE ROW LEVEL SECURITY`, a `NOT VALID` constraint, or a trigger with `ENABLE ALWAYS` | They applied to the copied rows | With `lakeshared.copy_verbatim` they do not |
| A keyless table with a `json` column | The type has no equality | With that setting, a worker compares the bytes |
| An owner without privileges on its table, or on a constraint's function | The workers run as the owner | With that setting they ignore the first, and `check` lists the second |
| A materialized view that reads another one through a function | The order came from `pg_depend` | All are emptied, and a failed refresh is repeated while others succeed |
| A generated column in the key | It is not published | `check` lists it |
| A constraint's or view's function with an unqualified name | The cluster calls it without a search path | `check` searches the functions' text. It misses names in dynamic SQL |
| `statement_timeout`, or a read-only database | The subscription took the database's defaults | See [the sessions' settings](bug-migrate-sessions.md) |
| Two servers with a database of one name | The source had no identity | The subscription's comment has its system identifier |
| A changed password of `postgres`, or no such database | The tool had its own login | It uses that of the other commands |
| 80,000 large objects | One transaction locked them all | They are loaded in many transactions. `check` estimates the locks of the schema's transaction |

**Cost.** The search of a function's text can mistake a common table expression for a table of the same name. The message's remedy works then too.

**Test.** `tests/test_migrate_schemas.py`.

# Health checks and commands ran users' functions as the superuser

## Found by

An independent tester (a model) of stress and hostile input.

## Symptom

`/health` called `public.json_build_object`, which made its owner a superuser. `verify` and `iceberg publish`
called a function in an index predicate, which read the cluster secret.

## Cause

The sessions had the default `search_path`. Also, planning any query folds constant calls in the table's
indexes, statistics objects and partition keys.

## Fix

`sql-client` restricts the search path of every connection, turns off login triggers, and sets
`lakeshared.run_functions_as_owner`. With it, a function manager hook runs each function of a plain role as
that role, as a security-restricted operation whose settings end with the call. `SET ROLE` was rejected,
because a function can undo it.

The other statements of the product were read for the same mistake. Import's single-user session had the
default search path, and now has `pg_catalog`. `iceberg publish` queried a view before refusing it. A reader's
query of privileges already restricted its path, and a scan node's function server has no user objects. Import
refuses a source's own schema `lakeshared`.

## Cost

One more round trip for each connection of a tool.

## Test

`tests/test_tool_sessions.py`, and `test_import_runs_no_user_function_and_gives_a_login_and_a_portable_dump`
in `tests/test_import.py`.

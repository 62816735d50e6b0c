# verify needed PL/pgSQL

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

After `DROP EXTENSION plpgsql`, `verify` reported the database's intact tables as problems.

## Cause

It built its query in a `DO` block, so that names that are not UTF-8 stay on the server.

## Fix

The built-in `query_to_xml` runs the query.

## Cost

None known.

## Test

`test_verify_compares_a_database_without_plpgsql` in `tests/test_tool_sessions.py`.

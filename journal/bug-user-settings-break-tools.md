# Users' settings, names and passwords broke commands

## Found by

Independent testers (models) of the operator's tools and of hostile input.

## Symptom

A read-only or serializable default broke `flush`, `local up`, `verify` and health checks. A table name that
is not UTF-8 ended `verify`. After an import, an expired `postgres` could not log in. `verify --objects-only`
passed without `log/registry`.

## Cause

The tools' sessions took the server's and the database's defaults, names travelled as UTF-8 text, and import
kept `VALID UNTIL`.

## Fix

Startup options override the defaults that the tools depend on. `verify` builds its queries on the server,
goes on after a failed database, and reads the registry. Import removes the expiry.

A changed password and a database name that is not UTF-8 needed [another fix](bug-tool-login.md).

## Cost

None measured.

## Test

`tests/test_tool_sessions.py`, `tests/test_import.py` and `test_verify_reports_a_missing_log_record` in
`tests/test_creation.py`.

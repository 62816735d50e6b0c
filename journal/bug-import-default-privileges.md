# Import applied default privileges to the extension

**Found by.** An independent tester (a model) of the clients and tools.

**Symptom.** After an import, a role that the source's `ALTER DEFAULT PRIVILEGES` named could read `lakeshared.scans`
and call `lakeshared.fetch_status()` without `pg_monitor`. Dumps contained those grants.

**Cause.** Import ran `CREATE EXTENSION` as the source's bootstrap superuser, whose default privileges applied.

**Fix.** Import hides that role's rows of `pg_default_acl` during the command. It works on a private copy in
single-user mode, so no other session sees that.

**Cost.** None. Clusters that were imported earlier keep the grants; the changelog says how to list them.

**Test.** `test_import_runs_no_user_function_and_gives_a_login_and_a_portable_dump` in `tests/test_import.py`.

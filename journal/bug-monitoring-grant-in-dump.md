# A monitoring grant breaks a restore into stock PostgreSQL

**Found by.** An independent tester (a model) of clients and dumps.

**Symptom.** After `GRANT SELECT ON lakeshared.scans`, `pg_restore` into stock PostgreSQL exited with 1.

**Cause.** `pg_dump` includes the changed privileges of an extension's objects.

**Fix.** The release's `pg_dump` wraps the privileges of a built-in extension's members, and the default privileges of its
schema, in a `DO` block that checks for the extension. A restore into Lakeshared keeps them, and stock PostgreSQL skips them.

**Rejected.** Recording each grant in `pg_init_privs` would hide it from every build of `pg_dump`, but a restore into
Lakeshared would then silently lose grants and revocations. Refusing such grants would break scripts that loop over all schemas.

**Cost.** One more patch.

**Open.** Another build of `pg_dump` still writes unconditional commands, and no change of the server can fix that. Its output is the same for both destinations, and it has no conditional form.
So it either has the `GRANT` or `REVOKE`, which stock PostgreSQL rejects, or lacks it, and a restore into Lakeshared silently has other privileges. The visible error is the safer result.

**Test.** `test_dump_with_a_monitoring_grant_needs_no_extension` in `tests/test_dump_restore.py`.
`test_unpatched_dump_with_a_monitoring_grant_needs_no_extension` is the expected failure for another build.

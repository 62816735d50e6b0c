# A new password, or a database's name, broke the tools' login

**Found by.** Independent testers (models) of the operator's tools and of upgrades.

**Symptom.** After `ALTER ROLE postgres PASSWORD`, commands and health checks failed. `verify` skipped a database whose name is
not UTF-8. A restore from a running cluster of 0.1.0 logged in to its writer, and then waited 180 s for storage nodes that have
another protocol.

**Cause.** The tools logged in with `writer.superuser_password`, and their client library sends only UTF-8 names.

**Fix.** They use a password derived from `cluster_secret`, whose holder already has full access. A hook makes the server expect
it if `postgres` connects with the tools' `application_name`, which can also carry a database's OID. A writer of 0.1.0 refuses
that login, so the restore fails at once unless it has `--to-lsn`.
With only a warning, it had succeeded without an acknowledged table.

Rejected: accepting the configured password would keep a leaked one valid, a separate role would appear in dumps, and refusing the
`ALTER ROLE` would break `pg_dumpall | psql`.

**Cost.** A patch with two hooks, and one SCRAM key derivation on the server for each such login. An `hba_file` must give
`postgres` a password method or `trust`.

**Test.** The last three tests of `tests/test_tool_sessions.py`, and `test_restore_needs_an_lsn_if_the_source_refuses_its_login` in
`tests/test_restore.py`.

# A new role used `PUBLIC` grants that ended before it existed

**Found by** an independent tester (a model) of readers and privileges.

**Symptom.** Under `as_of`, a role that was newer than the LSN read a table whose grant to `PUBLIC` had been revoked before the role's creation.

**Cause.** `aclmask` applies the entries of `PUBLIC` to any OID, also one without a row in `pg_authid`.

**Fix.** A hook in `aclmask` removes `SELECT` for such a role, which covers tables, columns, `pg_stats` and large objects. It gets the system catalogs
that `PUBLIC` can read now, or its current privileges with `lakeshared.current_privileges`. A function must be callable both then and now.

**Rejected.** The first fix refused every statement of such a role. That also refused the catalog queries that drivers send before the client can set
`lakeshared.current_privileges`.

**Second attempt.** A tester of the fix read a sequence, and logged in through a dropped user mapping, with `PUBLIC`'s former `USAGE`. The hook now
removes that for relations and foreign servers.

**Cost.** Such a role reads the newest catalogs once after each catalog change, and uses no parallel workers.

**Test.** `test_new_role_lacks_the_revoked_privileges_of_public`.

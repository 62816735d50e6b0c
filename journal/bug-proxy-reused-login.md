# A new login got a connection that the server would have refused

**Found by.** An independent tester (a model) of the proxy.

**Symptom.** A new client ran as a default role that had been revoked before it connected. A superuser passed a `+group` access rule after leaving the group.

**Cause.** The proxy compared a description of the catalogs from each client's login. A connection that a moved session opened got that client's old description,
and `pg_has_role` is always true for a superuser.

**Fix.** The backend decides. It refuses another session after any invalidation of a role, a membership or a parameter's grant since before its authentication, after a reload,
after a change of its database's row, and if the defaults differ. The proxy then opens a new connection. It reads memberships only to cache the check that precedes the password.

**Cost.** Any `CREATE ROLE` or `GRANT` of a role makes each open connection's next move a login.

**Test.** `test_default_of_a_connection_reaches_no_later_login` and `test_group_rule_applies_to_a_superuser_on_a_reused_connection` in `test_proxy_moves.py`.

# A masked branch showed the parent's values

**Found by.** Independent testers (models) of branches and of copies. The script without `COMMIT` was a lead from a model's reading of the code.

**Symptom.** Clients of a branch with `--init-sql` got unmasked data in four ways:

- `COMMIT PREPARED` of a parent's transaction added rows and a password. If that transaction had a lock, the branch never opened, and logged nothing.
- A branch of the branch, at a position before the script's end, opened without running that script.
- A script with `BEGIN` and no `COMMIT` succeeded, and changed nothing.
- `pg_stats` kept the parent's most common values.

**Cause.** The first start knew only the committed rows. Only `as_of` and restores knew where the script ends.

**Fix.** The writer rolls back every prepared transaction first, so a branch has exactly the commits of its position. After the script, it fails on an open
or prepared transaction, deletes the statistics, and analyzes each table. `ANALYZE` alone would keep the statistics of a table that the script has emptied.
`branch create` and `snapshot create` refuse a position at which the script is pending.

A new tester (a model) broke the first version twice. It checked only the last connection of `psql`, so `\connect` still rolled a transaction back silently; now each session
of the script reports its own rollback at exit. And its logins lacked the options of the other tools, so a login trigger in any database kept the branch closed.
Another tester (a model) found that a failed block passed under `ON_ERROR_STOP off`, since it aborts before the exit. The fix for that watched
for aborts in the server, and missed a block that failed after a `SAVEPOINT`. It could not see an error of `psql` itself either, such as a missing
`\include` or `\if :undefined`, and let a failed statement outside a block pass.

There is now one rule for errors: the script fails if `psql` prints one, whatever its exit status. No variable of `psql` and no setting of the server suppresses
that message. The server's log hook lost for that reason, since `log_min_messages` disables it. A file with a NUL byte is refused, because `psql` drops the rest of such a line silently.

**Cost.** A branch with a script opens only after `ANALYZE` of all tables, which reads up to 30,000 pages of each. A prepared transaction cannot be committed on a branch.
A script cannot ignore an error, except in a `DO` block. A branch must have started once before it can have branches.

**Test.** `tests/test_branch_masking.py`.

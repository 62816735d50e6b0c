# Some messages ran user code on a reader without a statement's checks

**Found by** an independent tester (a model) of readers and privileges.

**Symptom.** A revoked role read current rows through a domain's check in the parameter of an empty statement. `FETCH` started queries with revoked
privileges. An `as_of` cursor used current memberships after `RESET`. A bound `COPY` ran at the LSN of a held cursor. A former database owner kept the
grant of `pg_database_owner`.

**Cause.** Only statements that were classified as queries checked freshness, identity and revocations. Bind's parameter input, a portal's functions,
the `COMMIT` that stores a held cursor, and an Execute after other messages can all start queries too. The cached approval of the grant ignored
`pg_database`.

**Fix.** One flag records whether the current statement has made the checks, and every executor start tests it. Parameters are converted as for a
query, and a utility command's late Execute begins anew. A portal whose plan names a user's function, or a built-in one that is not parallel safe,
makes the checks when it resumes, and an `as_of` cursor returns to its own view. Any other late query cannot move the view, so it fails if a catalog
has changed.

**Rejected.** Checking at every `FETCH` would make plain cursors need a writer, and fail when their table is dropped. A list of functions alone is
incomplete: `pg_input_is_valid` runs the check of a domain that only a value names.

**Second attempt.** A tester of the fix bound a write under `as_of` and executed it after `RESET`, which read current rows under the earlier policies.
That now fails with `40001`. The first fix also stayed in an `as_of` cursor's view after its `FETCH`, which failed the `COMMIT` of a current cursor.
The view now returns, and does not move if an open cursor prevents it.

**Cost.** For other roles than the bootstrap superuser, such a portal takes a round trip to the writer for each `FETCH`, fails with `57P03` without
one, and can fail with `40001` after DDL on its tables. After each catalog change, it also compares the catalogs. Beside up to 40 DDL statements a second on an overloaded machine,
two sessions ran 164 to 258 such cursor transactions a second, against 1,283 to 1,532 before, and none took over 0.42 s.
Point queries, plain cursors and `REPEATABLE READ` did not change beyond the noise.

**Test.** `tests/test_readers_statement_checks.py`.

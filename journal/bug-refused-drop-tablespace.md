# A refused `DROP TABLESPACE` left the tablespace unusable

**Found by.** A lead from a model's reading of the code.

**Symptom.** The command failed with 57P03. The tablespace stayed in the catalog without its directory, so `CREATE TABLE` in it
and `pg_tablespace_location()` failed, also after a restart. No data was lost, and a second `DROP TABLESPACE` succeeded.

**Cause.** The command removes the directory and logs that before its commit, where the lease was checked.

**Fix.** It calls [`check_commit`](bug-refusal-after-irreversible-step.md) first, so a later loss of the majority gives 08007.
A crash or a cancellation between the removal and the commit still leaves that state, as in PostgreSQL.

**Cost.** None.

**Test.** `test_drop_is_not_refused_after_an_irreversible_step[TABLESPACE]` in `tests/test_commit_outcome.py`.

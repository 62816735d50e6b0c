# Commands made a moved source writable

**Found by.** Independent testers (models) of `migrate`.

**Symptom.** After a successful cut-over, the source accepted writes that nothing replicated. The trigger was a second `cut-over` or a `cancel` during the
first, or a later `cancel` on a rehearsal cluster. Conversely, a session that opened during a refused cut-over stayed read-only.

**Cause.** Those commands took no lock, and reset `default_transaction_read_only` whoever had set it.

**Fix.** Each holds an advisory lock on both servers, and changes the setting only through the session that holds the source's. A marker, which is another setting
of the database, changes in the same transaction and names the migration. A command removes only its own marker, never that of a moved database, and restores the
original value with the last one. It then terminates the sessions that began in between. Before it changes anything, a cut-over looks for sessions,
and for roles whose own default would override the database's.

A branch has its parent's system identifier, so the names of new migrations also depend on `cluster_id`.

**Cost.** The marker stays on the moved source. A cut-over that the previous release began left no marker, so `cancel` cannot tell it from a finished one, and
prints how to reset the setting.

**Test.** `test_concurrent_command_leaves_the_moved_source_read_only`, `test_cancel_restores_only_its_own_setting` and
`test_session_that_opens_during_a_cancelled_cut_over_does_not_stay_read_only` in `tests/test_migrate_cut_over.py`.

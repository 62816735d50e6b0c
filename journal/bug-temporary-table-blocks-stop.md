# A temporary table delayed a stop during a storage outage

**Found by.** An independent tester (a model) of the writer's fixes.

**Symptom.** The stop took `storage.request_timeout`. With a shorter `writer.shutdown_timeout`, it counted as a crash
and emptied unlogged tables.

**Cause.** The exiting backend reads catalog pages to drop the table, and `proc_exit` has cleared `ProcDiePending`.

**Fix.** A page read tests `TerminationRequested`, which stays set, and fails after 1 s. The remaining exit callbacks abort
the transaction.

**Cost.** The table's catalog rows stay until autovacuum or the schema's next user drops them, as after a crash.

**Test.** `test_temporary_table_does_not_block_a_stop_during_a_storage_outage` in `tests/test_clean_stop.py`.

**Follow-up.** An independent tester (a model) of this fix found two gaps. Sessions that need the same page read it one after
another, so each added its own second. And the autovacuum launcher has a SIGTERM handler that sets another flag, as any
extension's worker can. The postmaster now records the shutdown in shared memory (patch 0117). Once one response is 1 s late,
every page read of a transaction fails at once. The test has 80 sessions, and
`test_autovacuum_launcher_does_not_block_a_stop_during_a_storage_outage` is new.

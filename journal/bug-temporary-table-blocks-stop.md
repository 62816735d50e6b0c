# A temporary table delayed a stop during a storage outage

**Found by.** An independent tester (a model) of the writer's fixes.

**Symptom.** The stop took `storage.request_timeout`. With a shorter `writer.shutdown_timeout`, it counted as a crash
and emptied unlogged tables.

**Cause.** The exiting backend reads catalog pages to drop the table, and `proc_exit` has cleared `ProcDiePending`.

**Fix.** A page read tests `TerminationRequested`, which stays set, and fails after 1 s. The remaining exit callbacks abort
the transaction.

**Cost.** The table's catalog rows stay until autovacuum or the schema's next user drops them, as after a crash.

**Test.** `test_temporary_table_does_not_block_a_stop_during_a_storage_outage` in `tests/test_clean_stop.py`.

# A temporary table delays a stop during a storage outage (open)

**Found by.** An independent tester (a model) of the writer's fixes.

**Symptom.** The stop takes `storage.request_timeout`. With a shorter `writer.shutdown_timeout`, it counts as a crash
and empties unlogged tables.

**Suspected cause.** The exiting backend reads catalog pages to drop the table, and no interrupt is pending any more.

**Fix.** None was attempted. `raise_held_cancellation` could also test `TerminationRequested`.

**Test.** `test_temporary_table_does_not_block_a_stop_during_a_storage_outage` in `tests/test_clean_stop.py`, an
expected failure.

# A clean stop outlasted `writer.shutdown_timeout`

**Found by.** A lead from a model's reading of the code.

**Symptom.** With a stalled upload of unlogged data and a timeout of 10 s, the writer still ran after 35 s. It holds the
lease meanwhile, so a standby waits.

**Cause.** The retry policy limited only the start of an attempt, and always repeated a first attempt that timed out. The
read of the registry after the upload had another 30 s.

**Fix.** `RetryPolicy.deadline` cancels an operation, and the stop uses it for all of its requests. A PUT that arrives later
is harmless, because saved files are valid only while the log ends at their LSN.

**Cost.** An upload that would have finished shortly after the timeout is abandoned, and [must be repeated](bug-unlogged-rows-lost-at-stop.md).

**Test.** `test_stalled_upload_ends_at_the_shutdown_timeout` in `tests/test_clean_stop.py`.

**A later hang.** An independent tester (a model) of stops stopped a standby, and within 10 s the store, all log nodes and the writer, which then never exited. It could not tell the
standby's exit from a partition. A standby now reports the status `Exiting` for its last 0.5 s, which needs version 4 of the log's protocol. Statuses carry no names, so it counts only if
there was one standby. After a killed standby, the writer must still wait, because its exit could lose the rows. `test_writer_exits_during_an_outage_if_its_standby_has_just_stopped` shows the fix.

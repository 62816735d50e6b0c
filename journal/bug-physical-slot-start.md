# A new physical slot started at WAL that the log lacked

**Found by.** An independent tester (a model), from a limit in the manual.

**Symptom.** After a restart of the writer, a new slot showed `reserved`, but `pg_receivewal` got `58P01` at each retry. It also failed, without a restart,
on a slot in the first segment of a new cluster.

**Cause.** PostgreSQL starts a physical slot at the last checkpoint, which only the writer's `pg_wal` still had. And a consumer starts at a segment's
first byte, so its feedback moved `restart_lsn` below the start of the log, which is how lost WAL is recognized. A slot that
reserved no WAL retained none on the log nodes until the next checkpoint.

**Fix.** A hook starts the slot after a record that retains its WAL. A slot without a position gets one when its consumer connects. Feedback
does not move a slot back within its segment, and a move to an earlier segment is saved at once.

Sending empty pages for any slot in the log's first segment was rejected, because it would hide WAL that was really lost.

**Cost.** A new slot does not cover the WAL since the last checkpoint. Only a physical base backup needs that, and those are refused.

**Test.** `test_new_physical_slot_keeps_its_wal_if_the_last_checkpoint_is_trimmed` and `test_physical_slot_streams_the_first_segment_of_a_new_log`.

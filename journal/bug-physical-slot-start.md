# A new physical slot started at WAL that the log lacked

**Found by.** An independent tester (a model), from a limit in the manual.

**Symptom.** After a restart of the writer, a new slot showed `reserved`, but `pg_receivewal` got `58P01` at each retry. It also failed, without a restart,
on a slot in the first segment of a new cluster.

**Cause.** PostgreSQL starts a physical slot at the last checkpoint, which only the writer's `pg_wal` still had. And a consumer starts at a segment's
first byte, so its feedback moved `restart_lsn` below the start of the log, which is how lost WAL is recognized. A slot that
reserved no WAL retained none on the log nodes until the next checkpoint.

**Fix.** A hook switches to a new segment, and starts the slot after a record that retains it. A slot without a position gets one when its consumer connects,
and a move back is saved at once. A physical consumer gets empty pages only below the cluster's first record, and otherwise `58P01`.

The first attempt kept sending empty pages for the trimmed start of a slot's segment. A tester showed that `pg_receivewal`, which resumes at the start of its last file,
then overwrote 6 MiB of WAL that it had received. Without a slot, the previous release did that too.

**Cost.** A new slot does not cover the WAL since the last checkpoint. Only a physical base backup needs that, and those are refused. Each reservation pads the log with up to 16 MiB.

**Test.** `test_new_physical_slot_keeps_its_wal_if_the_last_checkpoint_is_trimmed`, `test_physical_stream_does_not_replace_trimmed_wal_by_empty_pages` and `test_physical_slot_streams_the_first_segment_of_a_new_log`.

# A slot filled the writer's disk

**Found by.** An independent tester (a model) of the history.

**Symptom.** With an idle slot, PostgreSQL panicked and unlogged tables were emptied, where the documents promise refused writes.

**Cause.** Backpressure counted only the log nodes' free space.

**Fix.** While `pg_wal` exceeds `max_wal_size`, the writer's free space counts too, less `wal_buffers`. Near the limit the
streamer requests checkpoints, so that released WAL is deleted. A disk that is full for another reason still causes a failover,
which restores service where refusing writes would not.

**Cost.** In that state, a `statvfs` every 10 ms, and near the limit a checkpoint every 5 s; not measured.

**Test.** `test_slot_that_fills_the_writer_disk_refuses_writes_until_it_is_dropped` in `tests/test_backpressure.py`.

# Writes stayed refused after max_slot_wal_keep_size was lowered

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** With the writer's disk at its reserve, writes failed with `53000` until a manual `CHECKPOINT`.

**Cause.** With all writes refused, PostgreSQL skipped the streamer's checkpoints as idle.

**Fix.** The streamer passes `CHECKPOINT_FORCE`.

**Cost.** While the disk stays at its reserve, a checkpoint's WAL records use some of that reserve every 5 s; not measured.

**Test.** `test_reloaded_wal_limits_apply_to_the_writer_disk` in `tests/test_backpressure.py`.

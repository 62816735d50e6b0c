# Backpressure ignored a reloaded max_wal_size

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** After a reload lowered `max_wal_size`, an idle slot filled the writer's disk. The crash emptied unlogged tables.

**Cause.** The streamer ignored SIGHUP, so it kept the value from its start.

**Fix.** It processes a pending reload at its next tick.

**Cost.** Commits wait while the streamer reads the configuration files; not measured.

**Test.** `test_reloaded_wal_limits_apply_to_the_writer_disk` in `tests/test_backpressure.py`.

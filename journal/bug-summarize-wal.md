# `summarize_wal` kept local WAL forever

**Found by.** An independent tester (a model) of the hooks.

**Symptom.** After a restart, checkpoints deleted no segment.

**Cause.** The summarizer starts at the beginning of the oldest segment, where a rebuilt data directory has no records.

**Fix.** The setting is fixed at `off`. Summaries serve only incremental physical backups, which are refused.

**Cost.** A configuration that enables it must be changed.

**Test.** `test_wrong_setting_stops_the_node_with_a_message` in `tests/test_writer_restart.py`.

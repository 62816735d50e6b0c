# A restore omitted the commits of a running writer

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With the source's storage nodes down, the restore warned, exited with 0, and had 1 of 1,000 acknowledged rows.

**Cause.** A failed request to publish counted as a stopped source.

**Fix.** It ends the restore, unless the target is known to be published.

**Cost.** Such a restore needs `--to-lsn`, an earlier `--to-time` or a stopped writer.

**Test.** `test_restore_of_a_writer_without_storage_nodes_needs_a_published_target` in `tests/test_restore.py`.

# A writer that was replaced during its download exited

**Found by.** An independent tester (a model) of the log and the lease.

**Symptom.** A standby was paused while it downloaded unlogged tables, and another writer started. It then exited with a message about a missing object.

**Cause.** The successor deletes the saved files. The node checked for a lost term only after a successful download.

**Fix.** An error ends the node only if the registry shows no successor. The node's own flag is not enough, because it can be set after the download fails.

**Cost.** None.

**Test.** `test_writer_that_is_replaced_during_its_download_becomes_a_standby`.

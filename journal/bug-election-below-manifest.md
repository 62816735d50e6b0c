# An election could end the log below a manifest

**Found by.** An independent tester (a model) of the log.

**Symptom.** With `log.trust_unverified_nodes`, a lagging and an emptied node elected a writer below the manifests. No
writer could start from that log, and the complete third log was truncated when it returned.

**Cause.** A log node read the manifests only at its start, while storage nodes kept publishing.

**Fix.** An unverified log node rereads the manifests at each poll. That alone leaves a race, because a storage node can
publish its memory after the election. So the start LSN of each storage subscription counts as required too: that WAL is
committed, and will be published.

**Cost.** An override is refused in more cases. If the storage node then dies before it publishes, the log nodes must
restart to forget its LSN.

**Test.** `test_forced_election_keeps_the_wal_that_storage_has_not_published_yet` in `tests/test_log_nodes.py`.

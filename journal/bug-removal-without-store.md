# `remove-nodes` removed the last storage node that reached the object store

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** The command succeeded, and publication stopped.

**Cause.** It checked only that the remaining follower applies the log.

**Fix.** The command has its new WAL record published, and the remaining follower must read that manifest, or the newest one that
any follower has. Requiring a successful publication was rejected: a shard whose followers are both lost needs the change first.

**Cost.** One flush for each change, for up to 15 s. A [later fix](bug-follower-cannot-write.md) detects a follower that can read but not write the object store.

**Test.** `test_last_storage_node_that_reaches_the_object_store_is_not_removed` in `tests/test_scaling.py`.

# A storage node could damage a cluster that was created in its emptied prefix

**Found by.** A lead from a model's reading of the code, after the same faults were shown for [branches](bug-branch-name-reuse.md).

**Symptom.** An operator empties a cluster's prefix and restores into it, while a storage node is paused or cut off. In the second before that node exits, it
could replace a manifest, take a shard, or sweep files. It was shown in the `lake` crate, not on a cluster.

**Cause.** Generations start at 1 in both clusters, and were the only fence.

**Fix.** After a conflict, an owner continues only from a manifest whose write history has its own last write. A takeover and a sweep compare the log ID
after their reads, and before their writes. A directory for every cluster, as for a branch, would have changed each documented object name.

**Cost.** One more GET in a takeover, and in a sweep that has found an orphan.

**Test.** `owner_spares_a_cluster_that_is_created_again_in_its_prefix` in the `lake` crate.

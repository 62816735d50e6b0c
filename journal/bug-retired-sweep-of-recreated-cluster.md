# A paused sweep could delete files of a recreated cluster

**Found by.** A developer (a model), who [listed the deletions](object-deletions.md). It was not seen in a cluster.

**Symptom.** A storage node pauses before it lists a retired shard's directory. An operator empties the prefix and creates a cluster, whose live shard has that directory. The node would delete its files.

**Cause.** Unlike the sweep of orphans, this one did not check the cluster's identity.

**Fix.** It compares the log ID after each listing that finds something to delete.

**Test.** `sweep_of_retired_shards_spares_another_cluster` in the tests of `lakeshared-lake`.

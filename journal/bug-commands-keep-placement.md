# `flush` and other commands waited for nodes whose shards had moved

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Both followers of a shard were killed, and the cluster served it again after 12 s. A `flush` or `iceberg publish` that had started in between failed after
`storage.request_timeout`, and `snapshot create` and `backup` took as long.

**Cause.** The commands read the placement once.

**Fix.** They read it every 2 s while they wait for storage nodes. They ignore one with another shard count, because they read the manifests of the shards that they began with.

**Test.** `test_commands_follow_the_shards_of_two_lost_nodes` in `tests/test_commands_during_repair.py`.

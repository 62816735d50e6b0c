# `remove-nodes` kept only an owner that had lost the object store

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** If the remaining node owned every shard, the command succeeded, and publication stopped.

**Cause.** After 15 s without a new manifest, the newest existing one counted as evidence. A takeover needs 60 s.

**Fix.** A follower that already serves must have a manifest that covers the command's WAL record, and the command repeats its request to
publish. The newest existing manifest is sufficient only for a new follower, which has just read it.

**Cost.** A removal that adds no follower waits while its shard cannot publish.

**Test.** `test_storage_node_is_not_removed_before_it_replaces_an_owner_without_the_store` in `tests/test_scaling.py`.

# Placement changes accepted a storage node that could not write

**Found by.** A developer (a model), as the remainder of [an earlier fix](bug-removal-without-store.md).

**Symptom.** `remove-nodes` left only a follower whose uploads the object store denied, so nothing could be published.
`add-nodes` reported success for a storage node whose data disk had failed.

**Cause.** Readiness came from the nodes' status. A follower that owns no shard uploads nothing, and one whose files are cached writes nothing.

**Fix.** The command asks each new follower, and the remaining follower of each shard that loses one, to write a file to its disk and to repeat the
check of conditional PUT that it ran at its start.

**Cost.** A new request in the storage protocol, and at least four small PUTs for each probed node and change.

**Test.** `test_last_storage_node_that_can_upload_is_not_removed` and `test_node_with_a_failed_disk_is_not_added` in `tests/test_scaling.py`.

# The write probe accepted a follower that could not publish

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `remove-nodes` left only a follower whose writes below `shards/` the object store denied. `flush` then timed out.

**Cause.** [The probe](bug-follower-cannot-write.md) sent only conditional PUTs for the object `probe`, which the store must reject. No write had to succeed.

**Fix.** The probe also uploads and deletes an object in the shard's directory. Its name has generation 0, so the orphan sweep deletes a leftover.
It is small, and each node probes one shard, so a limit on object sizes or a policy that differs between shards is not detected.

**Cost.** One PUT and one DELETE for each probed node and change.

**Test.** `test_last_storage_node_that_can_upload_is_not_removed` in `tests/test_scaling.py`.

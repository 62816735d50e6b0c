# Open: two kinds of cleanup wait for something else

**Found by** a model that listed the limits in the documents. None loses data or changes an answer.

**An idle cluster keeps its last replaced files.** A pin protects the files of every manifest that covers its LSN, because a scan node can be loading from one.
Without new WAL, pins stay at the last LSN, so files dropped at it remain until the next record. A fix needs pins that tell snapshots from loads, which changes their
format. Advancing idle pins by one byte would be wrong: the history floor could then pass an open snapshot. No fix was attempted.
Expected failure: `test_idle_cluster_deletes_a_replaced_file` in `tests/test_storage_nodes.py`.

**A shard with neither follower running stops log trimming and all garbage collection.** The log has the only copy of that shard's changes, so it cannot be trimmed.
The horizon waits so that the object store keeps one LSN at which all shards can be restored. Neither can change without giving up safety. Starting a follower ends the wait.

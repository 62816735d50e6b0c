# A scan node with a failed disk kept taking queries

**Found by.** An independent tester (a model) of client histories.

**Symptom.** With `EIO` on one of two scan nodes, each query that spilled there failed with `53000`. With hung writes,
queries that wrote a local file hung for the whole fault. The node stayed `healthy`, although the other follower could
have answered.

**Cause.** Heartbeats come from a thread that uses no disk, a spill file's error ends the query instead of the call, and
the health check only measured free space.

**Fix.** A thread writes and removes a small file each second. While that fails, or has hung for 15 s, the node sends no
heartbeats and closes the connections of new queries and of its peers, so the existing failover applies. It still
answers status requests, as `degraded`. Errors of exhausted space, descriptors or memory do not count, because queries
cause them on all nodes at once.

With the thread alone, one of 20 queries still failed, before the next probe. So a node also probes before it returns an
error that its disk can have caused.

A tester of the fix found that `remove-nodes` counted such a node as a ready follower. It no longer does.

**Cost.** Such a node also refuses queries that need no disk. The probe does not sync, so it misses a fault that the
page cache hides.

**Test.** `test_queries_leave_a_node_whose_disk_has_failed` in `tests/test_scan_nodes.py`. It blocks only the probe's
write; the tester's script froze the file system.

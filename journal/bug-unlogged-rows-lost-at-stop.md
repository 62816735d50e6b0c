# Stops and resignations emptied unlogged tables

**Found by.** Independent testers (models) of the log and of node repair.

**Symptom.** Nothing crashed, but 0 of 1,000 rows remained after each of these:

1. SIGTERM to all nodes, with the standby 5 s late.
2. The resignation of a writer that reached no storage node.
3. A stop whose upload outlasted `writer.shutdown_timeout`. With a standby, no writer served meanwhile.
4. A stop while the log had no majority, even for a few seconds.

**Cause.** The only copy was deleted before another was safe. (1) Log nodes exited between the first writer's stop and its successor's first
heartbeat, so the successor could not shut down. (2) Every resignation killed PostgreSQL. (3) The upload was abandoned, and the next start deleted the data directory.
(4) The shutdown gave up after `writer.majority_timeout`.

**Fix.** (1) For 10 s after a writer's stop, a log node treats any connected writer node as a running writer. (2) A writer whose only fault is storage
resigns by a clean stop, if PostgreSQL shuts down within 10 s; without that limit, a tester's slow backend delayed a failover by 60 s. (3) With a standby, the stop begins only once a test upload succeeds. Before the upload, the node records a checksum of
the files, and its next start uploads them if that record is still there. (4) The shutdown waits for a majority until the stop's deadline.

Letting the standby take over in (3) was rejected: it restores service by losing the rows.

**Not fixed.** If the upload fails after PostgreSQL has shut down, and another writer starts before this node does, the rows are lost.
Preventing that needs a record that all standbys see while the object store is down, and would leave the cluster without a writer if the node never returns.
They are also lost if no log majority returns within `writer.shutdown_timeout`. Saved files are valid only at one end of the log, and without a majority
the writer does not know where the log will end.

**Cost.** A stop reads the unlogged relations twice. During an outage of the object store, SIGTERM does not end a writer that has unlogged relations and a standby.
A resignation for lack of storage takes as long as a switchover. A stop without a log majority lasts until its deadline. None of these was measured.

**Test.** `tests/test_interrupted_stops.py`, and `only_a_writer_that_lacks_storage_resigns_by_a_clean_stop` in the lease's simulation.

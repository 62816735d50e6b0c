# Stops and resignations emptied unlogged tables

**Found by.** Independent testers (models) of the log and of node repair.

**Symptom.** Nothing crashed, but 0 of 1,000 rows remained after each of these:

1. SIGTERM to all nodes, with the standby 5 s late.
2. The resignation of a writer that reached no storage node.
3. A stop whose upload outlasted `writer.shutdown_timeout`. With a standby, no writer served meanwhile.
4. A stop while the log had no majority, even for a few seconds.
5. A stop whose upload failed, if another writer started before this node did.
6. A resignation whose checkpoint took over 10 s (found by reading).

**Cause.** The only copy was deleted before another was safe. (1) Log nodes exited between the first writer's stop and its successor's first
heartbeat, so the successor could not shut down. (2) Every resignation killed PostgreSQL. (3) The upload was abandoned, and the next start deleted the data directory.
(4) The shutdown gave up after `writer.majority_timeout`, and later at its deadline. (5) Nothing told a standby of the pending upload.
(6) The limit for a slow backend also covered the checkpoint.

**Fix.** (1) For 10 s after a writer's stop, a log node treats any connected writer node as a running writer. (2) A writer whose only fault is storage
resigns by a clean stop, if PostgreSQL shuts down within 10 s; without that limit, a tester's slow backend delayed a failover by 60 s. (3) With a standby, the stop begins only once a test upload succeeds. Before the upload, the node records a checksum of
the files, and its next start uploads them if that record is still there. (4) The shutdown waits for a majority for half of its timeout, and then makes
an [unconfirmed stop](../docs/internals/writer.md#clean-stop). (5) The node does not exit while a standby runs. While it retries the upload, also after a restart, it reports the
status `Ready`, on which the others do not campaign. A new status would have needed a new protocol version of the log nodes. (6) The 10 s end once the last session has exited.

A tester of (5) cut the writer off from all log nodes too. It then saw no standby, and exited. That wait now counts a standby until some log node reports its absence.

Letting the standby take over in (3) was rejected: it restores service by losing the rows.

Two obstacles had ruled out saving files without the log. A backend cannot exit while its commit is undecided, but it need not: only the streamer ends that wait, so the streamer can write
the buffers and end the server. And the end of the log is unknown, but any end will do: visibility follows from the commit log, no hint bit is set before a commit is visible, and XIDs
are reserved in the log before they are used. Relation files that the final log does not know are skipped. Only multixacts need their records.
A client's backend that waits for the lock of such a waiter starts to wait for the log itself, unless it is in a critical section.
Releasing the waiters as if their WAL were durable was rejected, because a subscription would confirm that position to its publisher.

**Not fixed.**

- The node is down with a pending upload, and another writer starts. That writer cannot tell a stopped node from one that was lost during its upload. If it waits, the loss of a
  machine needs an operator; if it does not, the rows are lost. No record helps, because both cases have the same history up to the node's silence.
- A multixact record of an unconfirmed stop reaches no log node that votes in the next election. The next writer would assign that ID again, and it can stand for a committed update.
  The tables are then empty, and the writer logs why.
- During an unconfirmed stop, a backend is blocked while it has locked an unlogged page exclusively, or a background worker waits for a lightweight lock.
  Neither occurred in 26 stops under load, and there is no test. The process could be in the middle of a change, so the stop ends at its deadline, as a crash.

**Cost.** A stop reads the unlogged relations twice. During an outage of the object store, SIGTERM does not end a writer that has unlogged relations and a standby.
If only that node cannot upload after its shutdown, no writer serves until it can, or is killed. A resignation for lack of storage takes as long as a switchover.
A stop without a log majority lasts half of its timeout, and loses the statistics. A writer's first campaign waits for one exchange of statuses, and a start after a crash lists `writer/` once.
None of these was measured.

**Test.** `tests/test_interrupted_stops.py`, whose expected failures show the first two open cases, and `only_a_writer_that_lacks_storage_resigns_by_a_clean_stop` in the lease's simulation.

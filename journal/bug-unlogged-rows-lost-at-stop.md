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

A second pass closed five more cases. An independent tester (a model) of fault histories found the third and the fourth, and the others came from reading.

| Case | Cause | Fix |
|---|---|---|
| A multixact record of an unconfirmed stop reached no log node | The next writer would assign its ID again, so the files were discarded | The stop saves those records, and the next writer logs the missing ones before its checkpoint. They continue the log, because it ends with a prefix of that writer's WAL |
| A page split waited for the log, in order to evict a page | The streamer could not lock the unlogged page | It writes the page without the lock, unless some process waits for the log in a critical section while it holds a lock. Elsewhere PostgreSQL must tolerate an error, so its pages are valid |
| A parallel worker waited for the log, or a background worker for a lock | Its leader, or that worker, never waited for the log itself | Both now do |
| All log nodes restarted during the upload | They renew no lease that they have not granted, and the node reported `Ready` only after a failure | It reports `Ready` whenever its lease is not renewed. Doing so throughout would delay each long switchover by 5 s |
| SIGTERM during the upload of a restarted node | It exited although a standby waited | It keeps running, as at its first stop |

A third pass closed the case of a node that has exited with a pending upload while another writer starts. That writer could not tell the stop from a crash, and the node's exit status was 0.
A stop without a standby now logs a stored file with its node's name and writer ID, after its checkpoint. A writer that finds it at the end of the log, without saved files, releases its lease and
names the node. Earlier releases ignore the file. A node that exits with unsaved relations returns 1. `local stop` and `local down` fail unless other writers will wait.

An independent tester (a model) of that fix found three more faults.

| Fault | Fix |
|---|---|
| The waiting writer won an election every 5 s. The history of terms reached PostgreSQL in an environment variable, which holds 128 KiB, so after some hours no writer could start | It polls the object store instead, and the history is passed in a file. A further tester showed that a paused writer could then miss the owner's return for ever, so it also campaigns at doubling intervals |
| A stop timed out and lost the rows if the server's first record had reached only a minority, because the launcher waited for that commit before it began the shutdown | After 1 s, a running streamer is enough, and an unconfirmed stop follows |
| A node whose data disk failed could not read the LSN with which it cancels its upload | It reads it at its start. If the failure ends the node first, other writers wait for an operator |

The failure is conservative: a stop also reports it if the store fails just after the upload, if the node was deposed while it was paused, or if a tablespace's location was removed.
Skipping such a location was built and undone, because it caused a [wrong answer](bug-partial-unlogged-files.md).

| Rejected by reading | Reason |
|---|---|
| Log the name at every stop | A writer that crashes during a switchover would keep its standby from starting |
| Wait only while the node is a member | An absent writer's entry is deleted after 10 minutes, which would lose the rows again |
| Send the files through the log | Its disks are what fills while the object store is down |

**Not fixed.** Two cases remain in which another writer starts with empty relations while the node is down. The stop reports both.

- The stop reaches neither the log nor the object store. No fix is possible: nothing outside the node differs from a history in which its machine was lost at the signal, and a writer must start after that.
- A standby runs during the checkpoint, the upload then fails, and the standby stops too. The log is that of a writer that crashed during a switchover. Only a record after the failed upload could tell them
  apart, but PostgreSQL has exited by then, and a later record would outdate the files, which are named by the end of the log. The node exits only once no standby runs.

**Cost.** A stop reads the unlogged relations twice. During an outage of the object store, SIGTERM does not end a writer that has unlogged relations and a standby.
If only that node cannot upload after its shutdown, no writer serves until it can, or is killed. A resignation for lack of storage takes as long as a switchover.
A stop without a log majority lasts half of its timeout, and loses the statistics. A writer's first campaign waits for one exchange of statuses, and a start after a crash lists `writer/` once.
A stopping writer that reaches only a minority of log nodes keeps its standby waiting until it has uploaded. Files whose multixacts the log lacked stay in the bucket until a later start.
If a writer that stops without a standby is lost before its upload ends, no other writer starts until an operator acts. None of these was measured.

**Test.** `tests/test_interrupted_stops.py`, whose expected failure shows the first open case, and `only_a_writer_that_lacks_storage_resigns_by_a_clean_stop` in the lease's simulation.

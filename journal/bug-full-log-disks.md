# A cluster with full log disks did not recover

**Found by.** An independent tester (a model) of the log and the lease.

**Symptom.** After backpressure had refused all writes, autovacuum filled the log's reserve. The slot that retained the WAL could then not be dropped.
After a restart no writer was elected, so nothing was trimmed. With a standby, the writer resigned by itself, and reads ended too.

**Cause.** Backpressure exempted the first MiB of each transaction without an XID, which includes the vacuum of each table. A full node answered
no probe, because it could not sync the entries that it had refused, and it had no space for a new term's first record. The standby counted
full nodes as voters.

**Fix.** A vacuum waits at the limit for all writes, also before its first record. A log node uses its 64 MiB of reserved space, down to 20 MiB, for refused entries once
another writer could get its vote, and for each term's first MiB. A write above 8 MiB is refused if it would take that space. A standby is ready only if the log nodes answer its probe, which full ones do not while the writer holds the lease.

Relying on the free space in the writer's last acknowledgements failed in 4 of 5 runs of the test, because a disk can fill between two of them.
Trimming up to the manifests' LSN without a writer was rejected: a node can hold uncommitted entries of an old term below that LSN, and could then not truncate them.

Three sources of WAL still passed the limit. `pg_switch_wal()` and `pg_create_restore_point()` now wait like any write. At the limit for free space a query prunes no page,
and the old row of `REPLICA IDENTITY FULL`, which can have 1 GB, is refused before it is logged. It cannot wait, because its page is locked.

Several such rows or messages could each pass the check before any was inserted. Now each counts for the others from its check until its insertion.
At first, `pg_switch_wal()` counted until its transaction ended, because its record is shorter than the space it takes. An independent tester (a model) of stops showed that idle transactions then
made large records fail. A switch record now ends the count, and so does the end of a subtransaction. `test_open_transactions_that_have_switched_segments_leave_the_space_of_the_log` shows the former.

An independent tester (a model) of the core then filled the log's disks with eight transactional messages of 36 MiB, at the start of a CLOG page. Each was checked before it got its XID, whose reservation
has the size of a switch record, and so ended the count and waited for the log. A message now gets its XID first, so a refused one costs an abort record.
`test_transactional_messages_that_reserve_their_xids_leave_the_reserve_of_the_log` shows it.

**Not fixed.** A node must still refuse entries if another program fills its disk between two acknowledgements, or if a commit record with millions of
subtransactions exceeds the reserve. Unless space is freed, recovery then needs a restart of the writer, which [keeps unlogged tables](bug-unlogged-rows-lost-at-stop.md).
Below 20 MiB, other files on the disk must be deleted first. Each election can take a segment of the reserved space, so it allows about three.
Giving that space to the running writer was rejected by reading: a full node answers no probe, so it cannot tell whether the others have committed its refused entries, and would spend the elections' space needlessly.

**Cost.** `VACUUM` fails with `53000` while writes are refused, whatever the table's size.

**Test.** `test_vacuum_writes_nothing_beyond_the_limit` and `tests/test_log_disks.py`. Its test of an election used `pg_switch_wal()` to pass the limit, and now fills the disks while the log nodes are paused.

# ROLLBACK PREPARED found its WAL segment removed

**Found by.** An independent tester's (a model's) history checker, once.

**Symptom.** `ROLLBACK PREPARED` failed with `58P01`, "requested WAL segment has already been removed", 0.4 s after a
partition between the writer and the log nodes had ended. The segment was the one in which the writer's term began.

**Cause.** Two defects met.

- PostgreSQL's `FinishPreparedTransaction` reads the prepare record without a lock, so a checkpoint can move the state
  to a file and remove the segment meanwhile. In stock PostgreSQL only a few instructions precede the opening of the file.
- Before a record, PostgreSQL reads the first page of its segment. That page preceded the term, so the backend requested
  it from the log nodes, and waited for the whole partition without a lease check. The checkpointer did the same while
  it held `TwoPhaseStateLock`.

**Fix.** The read holds `TwoPhaseStateLock` in shared mode, and the checkpoint holds it exclusively. A record of the
current term is read from `pg_wal` alone, which has the page headers. Slots and WAL senders share that path, and their
wait for earlier WAL now checks the lease. They have no such race, because `restart_lsn` retains their segments.
Prepared transactions of earlier terms are always read from state files.

**Cost.** `PREPARE TRANSACTION` can wait for another backend's local read, and `pg_prepared_xacts` for a checkpoint's
state files. Neither was measured.

**Test.** `test_prepared_transaction_ends_while_a_checkpoint_removes_its_wal` in `tests/test_commit_outcome.py`, and
`test_decoding_of_earlier_wal_fails_without_the_log_nodes` in `tests/test_replication_slots.py`. `test_checkpoint_waits_for_a_read_of_two_phase_state`
blocks the read of a state file, and checks that the lock excludes a checkpoint. With only this fix reverted, the first test fails at the
backend's wait for the log nodes. If that check is skipped, it fails with `58P01`.

# Sessions hung behind a process that waited for the log

**Found by.** Independent testers (models) of the history, the clients and the hooks.

**Symptom.** Without a majority, commits with `NOTIFY`, parallel queries and new connections got no answer. Hung
connections used up all slots, and libpq does not try the next host after 53300. Replication consumers stayed on a
deposed writer and received nothing.

**Cause.** A process that waits for a flush keeps all locks, and only its own client had a timeout. WAL senders never
checked the lease.

**Fix.** Latch and semaphore waits of client backends call a hook every 250 ms. After the majority timeout it raises
57P03 through the next interrupt check. If the wait cannot be interrupted, or a parallel worker is blocked, it
disconnects the client with 08007. New connections check the lease before they take a slot, and WAL senders before each
wait.

**Cost.** A timer for each sleep on a lock; not measured. An outage also ends waits for locks whose holder is not
blocked.

**Test.** `test_sessions_behind_an_unacknowledged_commit_get_an_error`, the two tests after it and
`test_wal_sender_fails_without_a_lease` in `tests/test_log_outages.py`.

**Follow-up.** An independent tester (a model) of this fix found that a WAL sender blocked in sending 57P03 to a full socket,
and kept its slot. It now skips the check while output is pending: `test_wal_sender_with_a_full_socket_times_out_during_an_outage`.

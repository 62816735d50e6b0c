# A starting writer without storage held the lease

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** An elected writer that reached the log nodes, but not the object store or the storage nodes, blocked every standby
until it was stopped or the link returned. No data was lost.

**Cause.** The start timeout begins when PostgreSQL is spawned. `StartState::fetch` runs earlier and retries until the writer is
deposed, which its own lease renewals prevent.

**Fix.** After a failed request, and 30 s after the election, the lease thread alternately stops and continues its heartbeats, for
`log.lease` plus 5 s each. A standby wins in the first gap. A single writer keeps its term and its download. With no failure, the gaps
begin after 5 minutes, which covers a blocked disk. The times double while the log end stays the same, so two writers hold few elections in
an outage of all storage. [Missing 30 terms](bug-base-backup-terms.md) is now safe too.

**Rejected.** One timeout of 30 s would repeat every large, healthy download. Releasing the term and campaigning again can fail where
resuming it works, because an election needs verified log nodes.

**Cost.** With a standby, a healthy start that takes over 5 minutes is repeated there.

**Tests.** `test_standby_replaces_a_starting_writer_that_reaches_no_storage_node` in `tests/test_writer_failover.py`, and
`limited_lease_passes_to_a_standby_and_otherwise_keeps_its_term` in the log crate.

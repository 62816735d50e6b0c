# A starting writer without storage holds the lease (open)

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** An elected writer that reaches the log nodes, but not the object store or the storage nodes, blocks every standby
until it is stopped or the link returns. No data is lost.

**Cause.** The start timeout begins when PostgreSQL is spawned. `StartState::fetch` runs earlier and retries until the writer is
deposed, which its own lease renewals prevent.

**Fix.** None was attempted. A plain timeout would repeat elections throughout an outage of all storage, and handshakes carry
only the last 30 terms for fork detection. That interaction needs a test first.

**Test.** `test_standby_replaces_a_starting_writer_that_reaches_no_storage_node` in `tests/test_writer_failover.py`, an expected failure.

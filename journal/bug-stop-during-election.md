# A stop during an election kept the lease

**Found by.** A model, as the limit of the fix for [a stop just after an election](bug-stop-after-election.md).

**Symptom.** A candidate got SIGTERM between its votes and its handover. The next writer waited for the whole `log.lease`.

**Cause.** A vote grants a lease, and the launcher exited without the thread that campaigned.

**Fix.** The main thread campaigns, and polls for the signal. A candidate that has tried to register a term releases its lease whenever
it abandons its writer ID. That is safe because no process has used the term.

**Sibling.** A release has its own connection, so a vote, an append or a renewal that was sent earlier could arrive later, and grant the
lease again. A log node now refuses those requests from the writer that released last. To the protocol, that is a lost message.
It applies an append without acknowledging it, so that subscribers get a stopped writer's last announcement.

**Limit.** A takeover's PUT can land after the release. Log nodes that restart before the next takeover then wait for that lease.

**Cost.** Such a stop waits for the release, as that of a running writer does.

**Tests.** `test_stop_during_an_election_releases_the_lease` in `tests/test_writer_failover.py`, `cancelled_campaign_releases_its_lease`
in the log crate, and `delayed_request_does_not_restore_a_released_lease` in the consensus crate.

# A term that nobody won stopped a running writer

**Found by.** An independent tester (a model) of the log.

**Symptom.** With one log node down, another restarted after a standby had registered a term and lost, or while the
writer registered one for a membership change. The writer and a majority were running, and nothing committed again.

**Cause.** The restarted node adopts the registered term and refuses the writer. The writer's own election needed a
verified majority, and only a writer with a won term verifies a node.

**Fix.** A new writer records its takeover in the registry, between winning the votes and its first message as the
winner. That write has no effect once a later term is registered. So a running writer that registers a term and finds
its own takeover there knows every commit, and may win with any majority in which one node has its log through the
commit LSN.

Trusting every running writer is unsafe: a successor can have committed on the node that is down and the one that lost
its disk. The model check shows that as the seeded bug `SkipTakeoverRecord`. Accepting only consecutive own terms needs
no new field, but misses the failed standby. Reasoning from the lease covers only restarts within 2 s.

**Cost.** One more GET and conditional PUT in each failover and writer start, so about 60 to 200 ms on a store with 30
to 100 ms of latency; not measured. The registry has format version 2, and version 1 is converted when read.

**Test.** `failed_member_is_replaced_although_another_restarts` and
`deposed_writer_cannot_win_with_a_node_that_lost_the_commits_of_its_successor` in `consensus`;
`writer_commits_with_a_node_that_restarted_into_the_term_of_a_failed_candidate` in `log`;
`tests/test_format_fixtures.py` for version 1.

**Regression.** An independent tester (a model) of this fix found that several standbys voided each other's takeovers:
up to 59 terms and 10 s for one failover at 100 ms of store latency. A vote now grants the lease, and the winner extends
it until its takeover is recorded. So a candidate that fails after its votes delays the next one by a lease.
`candidates_do_not_keep_voiding_each_other_on_a_slow_store` shows it.

**Sibling.** The same tester killed a candidate just after its takeover. The running writer overtook that term, but had
lost its proof for good. It now records a takeover of its own in that election.

**Second regression.** Another independent tester (a model) cut a winner off from the object store. It held the lease
through 65 s of retries. It now extends the lease for at most 4 s after its votes:
`winner_that_cannot_record_its_takeover_stops_holding_the_lease`.

# A writer with a longer `log.lease` than the log nodes outlived its lease

**Found by.** A review (by a model) of the limits that the documents stated.

**Symptom.** With 5 s on the writer and 0.5 s on the log nodes, a standby won while the writer still counted its lease as live. A
partitioned writer answers reads for that long. The documents required equal values, but an edit and a rolling restart broke that silently.

**Cause.** Each side used its own setting.

**Fix.** The writer sends its duration with its history and with each renewal, and a node grants that. The takeover
record in the registry has it too, because a node that restarts with a shorter setting may have granted the longer lease.

**Rejected.** Refusing a writer with another value stops the cluster during a rolling restart, and does not cover the restarted node.

**Failed attempt.** Nodes first granted the longer of the two values. An independent tester (a model) showed that this outlasts the gaps
in which [a stuck launcher](bug-start-without-storage-holds-lease.md) offers its lease. Test:
`standby_waits_only_for_a_lease_that_is_shorter_than_that_of_the_nodes` in the consensus crate.

**Cost.** The first restart after `log.lease` is lowered waits for the old value, unless it follows a [clean stop](bug-lowered-lease.md). A few bytes in the unreleased versions 2 of `log/registry` and of the log protocol.

**Tests.** `standby_waits_for_a_lease_that_is_longer_than_that_of_the_log_nodes` in the log crate. Half of the simulation's seeds with
renewals have unequal leases, and it catches a seeded bug in each half of the fix.

# A restart waited for a lease that was lowered

**Found by.** An independent tester (a model) of the fix for unequal leases.

**Symptom.** After a clean stop with `log.lease = 10m`, a start with `2s` elected no writer.

**Cause.** A starting log node waits for the duration in the registry, because it may have granted it. Nothing recorded a
release.

**Fix.** Once all of PostgreSQL's processes have exited, the launcher sets that duration to zero, if the registry still names its
own takeover. Earlier writers' leases had expired before it won. After a crash the wait remains, because a log node cannot tell
a dead writer from a partitioned one.

**Cost.** One GET and one conditional PUT for each release, for at most 10 s. A lease of 10 s or less, such as the default, is not
recorded, because waiting for it is no worse. The first commit came 1 s after the start.

**Tests.** `test_restart_after_a_clean_stop_uses_a_lowered_lease` in `tests/test_writer_failover.py`, and
`release_by_a_deposed_writer_keeps_the_lease_of_its_successor` in the consensus crate.

# A paused log node delayed a switchover

**Found by.** An independent tester (a model) of the [longer timeout for a release](bug-lost-lease-release.md), which caused it.

**Symptom.** With one log node paused, a switchover took longer by a tenth of `log.lease`. With a lease of 60 s, writes stopped for
7.2 to 7.3 s in six switchovers.

**Cause.** After its upload, the launcher waited for every node's answer to its last hold before it released the lease. Otherwise a late
hold would have renewed the lease.

**Fix.** A log node ignores a hold after the release, so the launcher does not wait. Writes stop for 1.1 to 2.2 s in the same test.

**Limit.** The old launcher's exit still waits for the paused node to confirm the release, for a tenth of `log.lease` and at most 10 s.
That delays a restart, but no standby.

**Cost.** None.

**Tests.** `end_of_a_hold_does_not_wait_for_an_unresponsive_node` in the log crate, and
`delayed_request_does_not_restore_a_released_lease` in the consensus crate.

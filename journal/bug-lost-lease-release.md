# A log node that was slow for 0.2 s missed the release of a long lease

**Found by.** A review (by a model) of tests that can fail intermittently.

**Symptom.** With the log nodes paused for 1 s during a release, the standby waited for the whole lease.

**Cause.** Each node got one request with a timeout of 0.2 s, however long the lease was.

**Fix.** The timeout is a tenth of `log.lease`, between 0.2 s and 10 s.

**Cost.** None with the default lease. With a longer one, a paused log node delays the writer's exit, and so a
switchover or a restart, by that timeout. With a lease of 60 s, an independent tester (a model) measured write outages of
6.9 s and 6.5 s instead of 1.3 s and 0.7 s. The switchover's delay [was fixed later](bug-paused-log-node-delays-switchover.md).

**Test.** `released_lease_does_not_delay_the_next_writer` in the log crate.

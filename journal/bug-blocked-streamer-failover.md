# A failover from a blocked streamer takes over a minute

**Found by.** A review (by a model) of the [separate lease renewals](bug-large-record-lease.md), which caused it.

**Symptom.** While a backend stays paused in a WAL insertion, commits wait, and the standby commits after 65 s. The manual
of 0.1.0 said that a stall of more than `log.lease` causes a failover.

**Cause.** Other threads renew the lease for 60 s after the streamer's last acknowledged append.

**Experiment.** A script sampled a measure of progress from outside: the bytes that the inserting backend had written, and the CPU time of
the streamer's main thread. The load average was about 75.

| Case | Longest time without progress |
|---|---|
| A record of 250 MB, which took 5 s (two runs) | 0.02 s |
| A backend that is paused in its insertion for 5 s, and then commits | 5 s |

**Fix.** Open, and no change was built. The measure tells a large record from a stall, but not a stall that will end from one that will
not. A failover after 3 s would end all sessions in the second case, which `test_stalled_wal_insertion_does_not_expire_the_lease` forbids. A
timeout between the two would only move the limit, and would also fail over when the kernel throttles a write for that long.

**Cost.** Availability only. A killed or partitioned writer, or one that is paused as a whole, is still replaced after `log.lease`.

**Test.** The expected failure `test_standby_replaces_a_writer_with_a_blocked_streamer` in `tests/test_log_outages.py`.

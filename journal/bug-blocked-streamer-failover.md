# A failover from a blocked streamer takes over a minute

**Found by.** A review (by a model) of the [separate lease renewals](bug-large-record-lease.md), which caused it.

**Symptom.** While a backend stays paused in a WAL insertion, commits wait, and the standby commits after 65 s. The manual
of 0.1.0 said that a stall of more than `log.lease` causes a failover.

**Cause.** Other threads renew the lease for 60 s after the streamer's last acknowledged append.

**Fix.** Open, with no attempt. The streamer cannot tell a stall that will end, such as the insertion of a large record, from one that
will not. A limit near `log.lease` would again fail sessions on healthy nodes. A fix needs a measure of the insertion's progress.

**Cost.** Availability only. A killed or partitioned writer, or one that is paused as a whole, is still replaced after `log.lease`.

**Test.** The expected failure `test_standby_replaces_a_writer_with_a_blocked_streamer` in `tests/test_log_outages.py`.

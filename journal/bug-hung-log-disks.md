# Hung log disks ignored `writer.majority_timeout`

**Found by.** A review (by a model) of the cost of [renewing the lease apart from the WAL](bug-large-record-lease.md).

**Symptom.** While a majority renewed the lease and acknowledged nothing, commits failed after 12 s, whatever the setting was.
Release 0.1.0 failed them after `log.lease` plus `writer.majority_timeout`, which is 4 s by default.

**Cause.** The lease no longer expired, so only the fixed timeout for a node that is catching up applied.

**Fix.** The log also counts as stalled once only renewals have kept the lease for `writer.majority_timeout`, while WAL waits. The
fixed timeout no longer undercuts a longer setting. A large record keeps its allowance.

**Not changed.** A blocked streamer still keeps its lease for 60 s. It cannot be told from a backend that stalls in a WAL
insertion, and the failover after 2 s in that case was the earlier bug.

**Cost.** As in 0.1.0, a sync of over 4 s on a majority ends waiting commits with `08007`.

**Test.** `test_majority_timeout_applies_to_log_nodes_that_only_renew_the_lease` in `tests/test_log_outages.py`. A proxy stalls the
WAL connections; no disk was frozen.

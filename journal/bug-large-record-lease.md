# The lease expired with every node healthy

**Found by.** The feature tests, with a 500 MB value under `REPLICA IDENTITY FULL`, and a review (by a model) of the documented limits.

**Symptom.** While a record took longer than `log.lease` to replicate, or a backend stalled that long in a WAL insertion, sessions
failed as they do without a majority, and a standby could take over. No acknowledged commit was lost.

**Cause.** Only appends renewed the lease. They wait in the streamer's only thread, on the connection, and at the acceptor's lock,
which is held during a write. The log node also takes a lock that it shares with subscribers of a lower priority.

**Fix.** The streamer's process has one more thread and connection for each log node, which only renew the lease. The acceptor's lease
has its own lock, under which a vote checks and replaces the holder. A node renews only its current ballot, and the writer counts only
a committed term, so a renewal proves what an acknowledged append proves.

Renewals stop 60 s after the lease from appends, so a writer that is blocked for good is still replaced. Two other timeouts also failed a
large record: the connection's, which sent it again forever on a slow link, and the one for a log without progress. Both now allow
1 s for each megabyte, up to 60 s. The first does so only while the node grants renewals, so a partition is noticed as early as before.

**Rejected.** Entries that end inside a record would change elections and the segment format, and not help a stalled insertion. The
existing `Hold` request names a writer instead of a ballot, so it also succeeds for a deposed writer that has campaigned again.

**Results,** from one run each at a load average above 130:

| Trigger | Before | After |
|---|---|---|
| 30 MB record at 4 MB/s | `08007` | Commits |
| 900 MB record, with a standby and three other sessions | Not run | Commits in 17 s, with no error. The slowest other commit took 12 s |
| A backend paused in an insertion for 5 s | `57P03` for a read | No error |
| The same, paused for good | Not run | The standby commits after 65 s |
| 3 million rows into 64 shards, all log nodes on one core | No expiry, since [subscribers have a lower priority](log-overload.md) | No expiry |

**Cost.** A failover from a blocked streamer, such as one behind a hung local disk, starts after 62 s instead of 2 s, and commits wait that
long. If the disks of a log majority hang, writes failed after 12 s instead of 4 s, [which was fixed later](bug-hung-log-disks.md), and reads continue. Each log node gets ten more
messages a second, in the unreleased version 2 of the log protocol. Commit latency was not measured.

**Tests.** `test_large_record_does_not_expire_the_lease` and `test_stalled_wal_insertion_does_not_expire_the_lease` in
`tests/test_log_outages.py`; `blocked_writer_renews_its_lease_on_the_current_members` in the log crate; and
`lease_renewals_violate_no_invariant` in the consensus simulation, which also catches two seeded bugs of renewals.

**Follow-up.** An independent tester (a model) of the fix found that a large record's allowance outlived its acknowledgement, so a later
stall refused writes after 56 s instead of 12 s. Both allowances now end with the acknowledgement. Tests:
`test_log_node_that_cannot_catch_up_refuses_writes`, and `acknowledged_request_does_not_extend_the_reply_timeout` in the log client.

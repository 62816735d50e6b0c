# Slow or lagging log nodes hung statements

**Found by.** An independent tester (a model) of unconfirmed leads.

**Symptom.** With replies delayed by 1.9 s, statements neither ran nor failed, and ignored cancellation. With a majority
that included a node unable to catch up, commits waited forever.

**Cause.** The timeout counted from the lease's expiry. Late replies moved the expiry without making the lease live, and
a lagging node renewed it without accepting WAL.

**Fix.** The streamer publishes only an expiry that lies in the future, and the lease wait processes interrupts. After
`log.lease` plus 10 s without acknowledged WAL, writes and waits fail and the writer reports itself degraded.

**Rejected.** Not counting a lagging node for the lease would also refuse reads, which are provably fresh.

**Cost.** A commit fails with 08007 if a needed log node takes longer than that to catch up.

**Test.** `test_lease_renewals_that_arrive_too_late_refuse_statements` and
`test_log_node_that_cannot_catch_up_refuses_writes` in `tests/test_log_outages.py`.

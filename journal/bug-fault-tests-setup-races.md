# Two fault tests depended on the speed of their set-up

**Found by.** Repeated runs of the test suite on a loaded machine.

**Symptom.** `test_scans_stay_fresh_during_outage` waited for index pages while the storage nodes were down.
`test_running_queries_survive_a_killed_scan_node` found its queries finished before the kill.

**Cause.** The first relied on its write load to have cached every index page before the fault. The second relied on
four queries to outlast a poll.

**Fix.** The first reads the ledger into `shared_buffers` beforehand. In the second, the clients repeat their query
until the kill.

**Cost.** None.

**Test.** Those two tests.

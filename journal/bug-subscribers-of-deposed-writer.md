# Subscribers stayed on a log node that heard only the deposed writer

**Found by.** An independent tester (a model) of client histories.

**Symptom.** In a partial partition, scans and page reads of new WAL timed out after a failover.

**Cause.** The log node counted the deposed writer's heartbeats as contact, and kept sending keepalives.

**Fix.** Each append says whether its writer holds the lease, and only those count as contact. Using the registry
instead would add up to 5 s and need the object store.

**Cost.** One byte in each append.

**Test.** `node_that_hears_only_a_writer_without_a_lease_sends_its_subscribers_away` in `log`.

# A scan node kept every dead row after a requested load

**Found by** an independent tester (a model) of the readers.

**Symptom.** After a restart or one `as_of` scan, dead rows grew with every update: 2.4 million after 240 s instead of under 65,000.

**Cause.** A request for a load keeps the table's floor for a minute after its last use. Any scan below the writer's oldest snapshot
counted as a use, and under load a reader's fresh snapshot usually is below it.

**Fix.** Only a scan below the LSN that the shard had applied at the request counts. Readers' holds protect later snapshots.
A sliding minimum over the last minute's scans was rejected, because it would keep a minute of dead rows for good.

**Cost.** An `as_of` that trails the present by a fixed time loads the table again whenever it has passed that LSN by a minute. Not measured.

**Test.** `test_recent_snapshots_do_not_keep_the_versions_of_a_requested_load`.

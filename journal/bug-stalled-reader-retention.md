# An idle reader without the log stopped garbage collection

**Found by** an independent tester (a model) of earlier leads.

**Symptom.** With 3 s of retention, 40 images and 2 million dead rows accumulated while a reader with no session was cut off from the log.

**Cause.** Without a snapshot, a reader pinned its replay LSN, and renewed that pin and the scan nodes' holds for as long as replay was stalled.

**Fix.** It stops retaining a replay LSN that has not advanced: on scan nodes after 5 s, and in the object store after `retention`. If the log
ends there, retention covers that LSN anyway. Otherwise no new query gets it. An `as_of` then waits for a new pin. Open snapshots stay pinned.

**Cost.** On a cluster that has been idle for `retention`, the first `as_of` or snapshot import waits for the object store. Not measured.

**Test.** `test_idle_reader_without_the_log_retains_nothing`.

# The descriptor upgrade kept a subscription's worker slot

**Found by.** An independent tester (a model) of [that upgrade](bug-upgraded-aborted-descriptor.md), which caused it.

**Symptom.** With `max_worker_processes = 3`, a subscription that ran under 0.1.0 never started after the upgrade.

**Cause.** The upgrade's leader was a static worker that the postmaster restarts, and such a worker keeps its slot between
attempts. It failed every 2 s for lack of a second slot.

**Fix.** The streamer registers a dynamic leader for each attempt, so a failed one frees its slot.

**Rejected.** Giving up until the next start would let a short shortage, such as during prewarming, postpone the upgrade indefinitely.

**Cost.** A subscription whose start coincides with an attempt waits for one `wal_retrieve_retry_interval`. An attempt that gets
both slots still keeps them while it runs or waits for a table's lock.

**Test.** `test_descriptor_upgrade_leaves_the_last_worker_slot_to_a_subscription` in `tests/test_format_fixtures.py`.

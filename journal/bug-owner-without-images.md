# An owner whose routine images all fail keeps its shard (open)

**Found by** an independent tester (a model) of storage.

**How it shows.** The object store refuses only one node's Parquet uploads. After 75 s that node still owns its shard and is `healthy`.
The shard has 27 log files instead of 3, and they keep growing.

**Cause.** A follower counts only urgent images against the owner (`has_image_work`), and failed jobs reach no health check.

**Why it is open.** Routine images run at low priority and can wait for long under load, so counting their delay could replace healthy owners.
The owner has to report its failed jobs instead, which changes the status protocol.

**Test.** `test_owner_that_cannot_upload_routine_images_loses_its_shard` in `tests/test_storage_outages.py` is an expected failure.

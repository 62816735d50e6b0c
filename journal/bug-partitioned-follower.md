# One partitioned storage node stopped writes and readers

**Found by** an independent tester (a model) of client histories.

**How it showed.** With one of two followers cut off from the log or the object store, writes waited or failed with `53000`, and a
starting reader exited four times a second with "WAL was trimmed". Stopping the same node caused none of that.

**Cause.** The writer's limits and the reader's base backup came from the first follower that answered, however far behind it was.

**Fix.** The writer already used each shard's most advanced follower. A reader now asks all followers for their LSNs, and requests a base backup at or after the highest.
A node that has applied nothing for 10 s while its peer is ahead reports `degraded`.

**Cost.** A silent follower delays a reader's start by 1 s.

**Tests.** `ingest_is_stalled_only_behind_a_peer_and_without_progress` in the storage crate, and
`test_follower_without_the_object_store_delays_no_write_and_no_reader` in `tests/test_storage_outages.py`.
The history checker's `availability` rule, in `tests/test_history_availability.py`, reports the reader's failed starts on the code before the fix.

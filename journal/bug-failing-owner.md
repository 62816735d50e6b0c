# An owner that could not upload kept its shards

**Found by** an independent tester (a model) of the object store.

**How it showed.** With large uploads failing on one storage node, nothing was published in 155 s, although the other follower had no fault.

**Cause.** The owner starts a new generation after each failure, about every 30 s. The follower counted that as progress, so its wait of 60 s never ended.

**Fix.** Only a higher covered LSN or another owner restarts the wait, and the delay doubles with the follower's own takeovers. A sibling: small log files
could succeed while every image failed, and then nothing replaced a reachable owner. Urgent images now have a wait of their own.

A related case, an owner with a full disk, no longer reproduces: the cache now downloads ranges instead of whole files.

**Cost.** An owner whose image jobs only queue for that long loses the shard and their work.

**Tests.** `test_owner_without_cache_space_images_a_rewritten_table` in `tests/test_storage_cache.py`, and
`reachable_owner_that_publishes_no_layer_or_no_image_is_replaced` in the storage crate.

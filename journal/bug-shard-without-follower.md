# A shard without a running follower stops trimming and garbage collection (open)

**Found by** a review (by a model) of the promises.

**How it shows.** While both storage nodes of one shard are down, the log grows, and the other shards' history floors stay constant.

**Cause.** The log has the only copy of that shard's unpublished changes, and a restore needs one LSN that every shard retains.

**Why it is open.** Trimming would lose commits, and collecting would leave the bucket without a restorable LSN. The only safe fix is to move the shard
to a third node automatically, which is a new kind of placement change.

**Test.** `test_history_expires_while_both_followers_of_a_shard_are_down` in `tests/test_storage_nodes.py` is an expected failure.

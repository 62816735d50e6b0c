# Writes to the writer's disk that nothing needs

## Problem

Commits stalled for up to a second soon after a bulk load. On one machine the log nodes share the writer's disk, and a sync waits for every earlier write to that device.

| Source | Before | Now |
|---|---|---|
| Local WAL | Written at an age of 25 s, on the assumption that the kernel writes it at 30 s. The test machines expire dirty data after 600 s | The age follows `vm.dirty_expire_centisecs` |
| The last gigabyte of a load's WAL | A checkpoint is spread over the next WAL, so those files stayed, and were written at the load's rate | An immediate checkpoint deletes them first |
| Checkpoints | Each wrote all dirty buffers of cached regions to the disk cache | They stay dirty until their eviction |

A checkpoint could also skip those buffers through a patch of `BufferSync`. Setting `BM_JUST_DIRTIED` from the storage manager needs none. Pages that are logged at write-out are still written by checkpoints,
because a free space map that is never evicted would otherwise be lost at a failover.

Immediate checkpoints at every WAL rate were rejected: each logs all dirty pages of the visibility and free space maps in one burst.

# A standby kept a disk cache that had been disabled

**Found by** an independent tester (a model) of the writer's caches.

**Symptom.** After a restart with `lakeshared.disk_cache_size = 0`, the standby fetched all formerly cached regions again.

**Cause.** A standby takes the size from the writer's list of regions, which a writer without a cache never replaced.

**Fix.** Such a writer replaces an existing list by one with the size 0, and a standby then deletes its files.

**Cost.** One GET at the start of a writer without a cache.

**Test.** `test_standby_drops_its_cache_once_the_writer_has_none`.

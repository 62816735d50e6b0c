# `DROP TABLE` asked storage after its commit record

**Found by.** An independent tester (a model) of resource limits.

**Symptom.** During a storage outage, the writer panicked. `COMMIT PREPARED` failed instead, and kept locks that nobody
could release.

**Cause.** `DropRelationsAllBuffers` calls `smgrexists`, which sends a request if the fork's size is not cached.

**Fix.** Patch 0221 skips the call outside recovery, where its result cannot avoid the scan of shared buffers. Aborts
use the same function.

**Cost.** None.

**Test.** `test_table_is_dropped_while_storage_is_down` in `tests/test_commit_outcome.py`.

# A read of a warm stripe waited for the object store

**Found by** an independent tester (a model) of storage.

**How it showed.** A reader's open transaction repeated a query after the stripe had a new image, and hung while the store was paused.

**Cause.** Each new manifest removed the previous image from the cache, although snapshots still needed it.

**Fix.** The [rewritten cache](storage-cache.md) keeps a file for as long as the manifest names it and there is space. The case no longer reproduces.

**Test.** `test_snapshot_reads_a_replaced_image_without_the_object_store` in `tests/test_storage_cache.py`.

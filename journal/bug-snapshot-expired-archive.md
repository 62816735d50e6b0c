# A cached archive outlived its files

**Found by.** An independent tester (a model) of snapshots.

**Symptom.** A snapshot that had been read within retention failed with `72000` after retention had passed it, until the storage nodes restarted.

**Cause.** A storage node reused any cached manifest that covered the LSN. That of an expired archive names files which the snapshot does not keep.
A scan node's view had the same flaw, and both cached a snapshot's manifest by its LSN, although two snapshots of one LSN can keep different files.

**Fix.** Manifests are cached by the archive's file or the snapshot's ID. A read that misses a file discards the storage node's version or the
scan node's view, and starts again. Comparing with the retention horizon would not have covered a deleted snapshot.

**Cost.** A scan node reads the list of snapshots for each new view below retention.

**Test.** `tests/test_snapshot_retention.py`.

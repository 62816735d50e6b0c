# Garbage collection destroyed a snapshot that had a shard without files

**Found by.** An independent tester (a model) of snapshots.

**Symptom.** With 128 shards and little data, a snapshot could not be restored after an hour. It stayed in the list.

**Cause.** A released hold is an empty record, and garbage collection recognized it by its empty list of files. The hold of a shard without
files has the same list, and the only copy of the snapshot's manifest.

**Fix.** A hold is released only if it has no manifest either.

**Cost.** None.

**Test.** `snapshot_of_a_shard_without_files_is_kept` in the `lake` crate.

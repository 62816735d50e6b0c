# A reader showed a part of a later transaction to SnapshotDirty

**Found by** a developer (a model), who reproduced a lead of an earlier review.

**Symptom.** Under an `as_of` inside a transaction that committed later, `pgstattuple` counted 3 live and 8 dead rows. The writer had counted 10 and 1 at
that LSN, and the table had 2 and 9 after the commit. `pgstattuple_approx` was wrong in the same way.

**Cause.** As for [`SnapshotSelf`](bug-self-snapshot-on-readers.md), `HeapTupleSatisfiesDirty` and `HeapTupleSatisfiesVacuum` took commit status from the
replay position and from hint bits, while the pages were those of the snapshot's LSN. `SnapshotAny` itself reads no status.

**Fix.** Both functions first ask whether the inserter or the deleter was running at the page's LSN. Temporary tables are unaffected.

**Rejected.** An MVCC snapshot in place of `SnapshotDirty` would count a running insertion as dead.

**Cost.** Up to two lookups of an end LSN for each such row on a reader. Not measured.

**Test.** `test_tuple_statistics_ignore_a_later_commit`.

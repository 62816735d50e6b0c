# A reader showed a part of a later transaction to SnapshotSelf

**Found by.** An independent tester (a model) of the tools.

**Symptom.** While TimescaleDB compressed or decompressed chunks, counts on a reader were wrong, backends crashed, and
`iceberg publish` wrote 0 of 30,000 rows.

**Cause.** TimescaleDB scans its catalog with `SnapshotSelf`. That took commit status from the replay position and from
hint bits, while the pages were those of the statement's LSN.

**Fix.** On a reader, `SnapshotSelf` is an MVCC snapshot at the pages' LSN, except for temporary tables. Changing
`TransactionIdIsInProgress` instead would miss hint bits, which sessions at later LSNs set in shared buffers.

**Regression.** The first version also covered the catalog rows of temporary tables, so `CREATE TEMP TABLE` missed its own row type.
`tests/test_readers_temp_tables.py` showed it.

**Cost.** None.

**Test.** `test_scan_with_snapshot_self_ignores_a_later_commit` in `tests/test_readers_as_of.py`.

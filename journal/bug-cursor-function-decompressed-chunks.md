# A cursor's function omitted the rows of decompressed chunks

**Found by** an independent tester (a model) of the readers.

**Symptom.** After `DECLARE`, TimescaleDB's `decompress_chunk` on the writer and another statement on the reader, a `STABLE` function of the cursor
counted 0 of 3,000 rows.

**Cause.** The function's query is planned at the view's LSN, where the chunk is uncompressed, and runs at the cursor's LSN, where that table is empty.
Only TimescaleDB's own catalogs show the change.

**Fix.** TimescaleDB invalidates `_timescaledb_cache.cache_inval_hypertable` when it changes a chunk. If that happened between the two LSNs, a query
that starts on a table with plain inheritance fails with `40001`.

**Cost.** That includes hypertables which did not change. Other extensions have a [general check](bug-cursor-extension-catalog.md).

**Test.** `test_function_conflicts_after_timescaledb_signals_a_changed_chunk` sends that invalidation without TimescaleDB, which the build does not include.

# Hydration took memory outside the storage node's limits

**Found by** a review (by a model) of tests that can fail intermittently.

**How it showed.** After cold page reads of a table with a default of 8,000 bytes, a storage node peaked at 307 to 774 MiB,
and at 109 to 239 MiB without a disk cache.

**Cause.** A hydration decoded whole row groups. Those repeat a default in each row and hold compressed values expanded, so 18 pages
could take several copies of 32 MiB.

**Fix.** Each decoding of a whole image, also for a large read, goes through the page index. That takes small steps and skips expanded values.
The same case peaked at 138 to 151 MiB in six runs.

**Rejected.** Permits that count bytes would still admit one such row group, with all its copies.

**Not covered.** An image of 0.1.0 has no index until it is rewritten. Encoding an image still holds one row group.

**Cost.** On a loaded machine, the ledger's images decoded at 150 to 184 MB/s instead of 154 to 186. Images with Parquet pages of 2 MiB or more
share one decoder with page reads.

**Tests.** `test_hydration_takes_bounded_memory`, which peaked at 514 MiB before and at 161 to 182 MiB after, and the variants with a disk cache
of the two tests of page reads in `tests/test_scan_memory.py`.

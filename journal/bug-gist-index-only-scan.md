# GiST index-only scans returned deleted rows

**Found by.** An independent tester (a model) of storage, whose index fuzzer saw extra rows six times.

**Symptom.** A cursor returned 51 rows instead of 1 after a concurrent `VACUUM`. Stock PostgreSQL 17 does the same.

**Cause.** GiST and SP-GiST scans buffer the items of a leaf page without keeping it pinned. `VACUUM` can remove those
rows and mark their heap pages all-visible, and the scan then skips the visibility check.

**Fix.** A PostgreSQL patch makes such scans check each row in the heap. Keeping pins and taking cleanup locks, as
B-trees do, would keep the speed, but is a large change for ordered scans, and changes structures that extensions use.

**Cost.** Index-only scans of these two index types cost as much as plain index scans; not measured.

**Test.** `test_index_only_scan_returns_no_row_that_vacuum_removes_meanwhile` in `tests/test_pages.py`.

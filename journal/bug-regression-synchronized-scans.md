# The regression suite failed intermittently with small buffers

**Found by.** CI, once.

**Symptom.** With 4 MB of shared buffers, PostgreSQL's `portals` test fetched the rows of `tenk1` from row 9,744 on,
where it expects row 0.

**Cause.** The test's settings. A sequential scan of a table that is larger than a quarter of `shared_buffers` starts at
the block that a concurrent scan reported last, and the suite runs 20 sessions at once. Unpatched PostgreSQL 17 with the
same buffers also starts at row 9,744 of such a table when another session's cursor is near its end.

**Fix.** The suites with small buffers set `synchronize_seqscans = off`, as PostgreSQL's own run of the suite with small
buffers does. They compare the same output as before.

**Cost.** Those suites no longer start scans in the middle of a table.

**Test.** `test_regression_suite[tiny_caches]` in `tests/test_regression.py`.

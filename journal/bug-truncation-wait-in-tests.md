# Two tests waited for a truncation that `VACUUM` never makes

**Found by.** CI, in `test_new_writer_reads_current_pages_from_its_disk`.

**Symptom.** The test deleted all rows of a table, and repeated `VACUUM` for 120 s without the table becoming empty.

**Cause.** With 2 MB of shared buffers, the first `VACUUM` can find a page pinned, and skips it. It truncates the table to that page.
Each later one finds dead items on under 2% of the pages, and bypasses the index cleanup, as PostgreSQL does by design. The dead items stay, and prevent the truncation.

A loop of the test's insert, delete and `VACUUM (VERBOSE)`, with its settings and write load, was stuck in 18 of 342 rounds. Each of them reported
"1 pages not removed due to cleanup lock contention" and then "index scan bypassed", and one `VACUUM (INDEX_CLEANUP on)` emptied the table in all 18.

`test_cached_pages_do_not_return_after_a_truncation` has the same wait and the same buffers. That probably was its [one unexplained failure](feature-promises.md#two-failures-without-a-message), whose output was lost.

**Fix.** Both tests pass `INDEX_CLEANUP on`. Their assertions, limits and workloads are unchanged. The other tests that wait for a truncation use tables without an index.

**Cost.** None.

**Test.** Those two tests.

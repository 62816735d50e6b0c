# An excluded row of a full join failed the query

**Found by.** A caveat in the manual, with a test that was an expected failure.

**Symptom.** A filter below a `FULL JOIN` divided by zero for a row without a match. A condition above the join excluded that row, but the query failed.

**Cause.** The first request did not mask a full join, since the join reads its probe input once before its first row, and an earlier error allows a second request.
That pass skips rows whose keys the build input lacks, so their errors came after the first row.

**Fix.** If a later operator can exclude rows, the probe input is masked. A pair raises the error of its probe row, which the first pass does, and a row without a match passes it on.

**Cost.** A probe input that can fail has an error column. Not measured.

**Test.** `test_a_late_unmatched_row_of_a_full_join_can_be_excluded`. The engine's `an_unmasked_error_precedes_the_first_row` now includes full joins.

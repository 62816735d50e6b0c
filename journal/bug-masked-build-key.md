# A mask turned a failed build key into NULL

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** With a subquery or a stable function in a join key, `NOT EXISTS` returned 400,000 rows instead of 40, and a row policy admitted
40,000 forbidden rows. Real errors of such a key vanished too.

**Cause.** The first request wrapped the keys of both join inputs in `Try`, but passed on only the probe keys' errors. A constant that is not yet computed is an error too.
The property test of masks put its faults only into scans, so no key ever failed in it.

**Fix.** In the first request, the build input computes its fallible keys itself, without a mask, so they fail before the first row. Wherever a build key is masked,
its error is passed on, whatever the request. The property test now puts errors and missing values into the expressions of every operator.

Making a missing value unmaskable was rejected. A row beyond a `LIMIT` would then run a subquery that can fail, or a function with side effects.

**Cost.** One more column in the build input for each such key. Not measured.

**Test.** `masked_errors_never_change_a_result` in the engine, and `tests/test_pushdown_masks.py`. On the previous release, the random statements of
`tests/test_differential_deferred.py` find this bug, the resumed scan's order and the recheck's unset state, without being given their queries.
Seed 1 alone finds all three: a `LEFT JOIN` with a subquery in its build key lacks its matches, a `HAVING` with a late subquery repeats rows, and a modification crashes the writer.
With the fixes, 720 queries, 360 policies and 360 modifications of the seeds 1 to 12 had no difference.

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

**Test.** `masked_errors_never_change_a_result` in the engine, and `tests/test_pushdown_masks.py`.

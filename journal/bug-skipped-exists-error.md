# An `EXISTS` that `OR` skips failed the query

**Found by.** A caveat in the manual, with a test that was an expected failure.

**Symptom.** `divisor = 0 OR EXISTS (... o.id / divisor > balance)` divided by zero, unless the subquery's equality was on a unique key.

**Cause.** The join that finds the errors repeats an outer row for each failing pair. Such a row cannot be counted, so it fails even if nothing reads the subquery's result.

**Fix.** If a plan with such a join fails before its first row, also with all masks, the row path decides. The same holds if a subquery was reduced to its
minimum and maximum, which need the rows after the first match. A new test for unread rows of a CTE showed that.

**Open.** After the first row the error is still raised. An exact mask needs a join that returns one failing pair for each row, which the protocol lacks. Aggregating the errors of
all pairs instead would read the outer input twice in every such query, and could report the message of an excluded row.

**Cost.** A query with such a join that really fails also runs its row path. Not measured.

**Test.** `test_a_skipped_exists_without_a_unique_key_raises_no_error`, whose second case is an expected failure.

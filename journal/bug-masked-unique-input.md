# A left join repeated a row whose unique match was uncertain

**Found by.** A model's reading of the masks, while it fixed their other gaps.

**Symptom.** A `count(*)` over a left join gave 2,156 instead of 2,000. The joined subquery had a unique key and an `EXISTS` whose filter failed for the matches of one row, and no expression read that row's columns.
The new mask on the conditions of `EXISTS` had added a second trigger, since such a condition had raised its error before.

**Cause.** A masked `EXISTS` repeats its outer row for each failing pair. The left join above relied on the unique key, and so took its own rows as certain.

**Fix.** The rows of that join are uncertain if a mask can repeat its input. Conversely, a row of an `EXISTS` over a unique key is now certain, so `OR` and `CASE` can skip the subquery's error.
With any other key they still cannot, since no join kind returns only one of the failing pairs.

**Cost.** None.

**Test.** `test_a_row_with_two_failing_pairs_is_not_counted_twice` and `test_a_skipped_exists_raises_no_error_of_its_condition`.

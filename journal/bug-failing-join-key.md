# A failing join key ignored the other keys

**Found by.** An independent tester (a model) of SQL answers.

**Symptom.** A subquery with `a.kind = r.kind AND a.value::int = r.amount` raised `22P02` for a row of a kind that no outer row has. So did a join below a false condition without columns.

**Cause.** The mask of a join gave the error of any build key to all probe rows, and kept a probe row with a failing key if there was any build row.

**Fix.** Those errors are grouped and joined by the keys that cannot fail. If the join also has a condition or a second key that can fail, the row path decides about an error before the first row.

**Rejected.** Testing the other conditions for each failing row would compare it with all rows of the other input.

**Open.** After the first row, a probe row's failing key raises its error although another key has no match. An exact mask there would need a second hash table in each query with such a key, also in those that never fail.

**Cost.** A query with such a join that really fails can also run its row path. Not measured.

**Tests.** `test_a_failing_join_key_matches_only_rows_with_its_other_keys` and `test_a_failing_join_key_raises_no_error_for_a_row_that_pages_exclude`.
`test_a_late_failing_join_key_matches_only_rows_with_its_other_keys` is an expected failure.

# A resumed scan skipped rows in another order

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** If a late row of a `LEFT JOIN` or a `GROUP BY` was the first to need a subquery, 34,081 of 199,701 rows were missing, and as many repeated.

**Cause.** The second request skips the number of returned rows. The first was sorted only if the extension expected it to stream. The coordinator also streamed
right joins, and aggregations by a unique key.

**Fix.** Every request with a missing constant is sorted. The executor records its order and masks, and resumes only with equal ones. Reading found two
more ways to differ. A late constant could prune partitions, which can change the choice among ties, so it no longer does. A cursor's session could change `TimeZone` between fetches,
so the new request is translated with the first one's settings. The first fix made that an error, and a tester (a model) showed that it failed a loop which sets `search_path`.

The disagreement also left late errors unmasked. Operators above a right or full join now get masks, and the coordinator completes every aggregation before its first row.

**Cost.** A right join or an aggregation whose constant no row reaches is now sorted. An aggregation by a unique key is stored before it is sent. Neither was measured.

**Test.** `the_sorted_rows_before_an_error_start_the_result_for_any_value` in the engine, and `tests/test_pushdown_masks.py`.

# A `RANGE` frame over a constant sort key failed

**Found by** an independent tester (a model) of queries. No release had the bug.

**How it showed.** `OVER (ORDER BY report_date RANGE '30 days' PRECEDING)`, where `report_date` is `current_date`, failed with `invalid plan`.

**Cause.** The translation omits constant sort keys, but the frame still referred to that key.

**Fix.** PostgreSQL computes such a window. The cost was not measured.

**Test.** `test_an_uncommon_function_gives_the_result_of_pages[constant_range_key]` in `tests/test_pushdown_equivalence.py`.

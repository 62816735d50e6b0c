# A window `count` of a constant row ignored its `FILTER`

**Found by.** An independent tester (a model) of SQL answers.

**Symptom.** `count((current_date, 1)) FILTER (WHERE ...) OVER (...)` returned 150,000 instead of 60,000.

**Cause.** A window's filter replaces the value of the argument with NULL. The count of a row translated its fields instead, and so never read that value.

**Fix.** It reads the value of the whole argument if there is one.

**Cost.** None known.

**Test.** The case with `FILTER` of `test_aggregation_above_a_window_function_stays_on_scan_nodes`.

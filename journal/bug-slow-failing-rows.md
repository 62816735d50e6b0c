# A query whose rows all failed ran for minutes

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** `ORDER BY reference::int LIMIT 10` over a million bad references took 0.3 ms for each row. Pages report the error after 8 ms.

**Cause.** The masked top-N read all rows. A function process reported one error for each request, so bisection sent a request for each row.

**Fix.** A top-N raises the error of a key at once if its row is certain and no join is above it. Under a mask, a function process returns the data exceptions of all rows
of a request. Set-returning functions and aggregates are still bisected.

A limit on the number of failing rows was rejected, since the row path can fail for rows that the query excludes.

**Cost.** After a first error, a top-N evaluates its fallible keys once more.

**Test.** `test_a_top_n_fails_at_its_first_failing_key` and `test_many_excluded_rows_can_fail_in_a_function_process`.

# Below a small LIMIT, the error probe can be missing or slow

**Found by** an independent tester (a model) of the fixes for [plan-dependent errors](bug-errors-depend-on-plan.md).

**How it showed.** Both queries have a condition that can fail, and an index in their row path.

- With an unreached `LIMIT` above a `DISTINCT` or a subquery's filter that PostgreSQL evaluates, a row that the index skips raised `22012`. Pages succeed.
- With `LIMIT 1000` and a PL/pgSQL filter on the scan itself, a query of 5 million rows took 1.44 s instead of 0.09 s.

**Cause.** `needs_error_probe` decides before the first row whether the prefetched rows satisfy the `LIMIT`. It assumes that they do unless the scan has a
residual filter. That is too optimistic for the first query, and too pessimistic for the second.

**Why it is open.** The selectivity of what PostgreSQL evaluates is unknown, so each rule trades one effect for the other. The delay is the cost of the fix for
residual filters, and is kept because an error is worse. Taking the row path for these shapes was rejected: if the pushed condition is the selective one, its
index scan reads a large part of the table from pages, which takes longer than the probe. No other fix was attempted.

**Tests.** `test_an_index_guards_its_skipped_rows_below_an_unreached_limit` and `test_a_small_limit_above_a_residual_filter_takes_one_request`
are expected to fail.

**Fixed later.** See [deterministic scans, and errors as masks](scan-order-and-errors.md).

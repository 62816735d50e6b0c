# A large top-N fails at the memory limit instead of spilling

**Found by** an independent tester (a model) of the engine.

**How it shows.** `ORDER BY body LIMIT 90000` over texts of 960 bytes fails with a limit of 128 MB. `EXCEPT` over the same rows sometimes fails with 64 MB.

**Causes.** A top-N reserves memory for all rows that it keeps. `EXCEPT` failed only from its second run on: a backtrace showed that the aggregate
cache's results were all reserved at once, unlike computed ones. Any grouping with large cached results was affected.

**Fix.** Cached results take the same path as computed ones, which spills. A top-N that exceeds the memory is refused, like a window that does. Its row path
has PostgreSQL's sort, which spills. Another tester still got `53000` for a top-N of groups, at some limits. Now any reservation that exceeds the limit
while a top-N collects its rows is a refusal, not only its own.

**Rejected.** An external selection on scan nodes would be a new operator.

**Cost.** Such a top-N reads pages, or fails with `0A000` under `require`. Not measured.

**Tests.** `test_a_top_n_above_the_memory_limit_returns_its_rows`, `test_a_top_n_of_groups_returns_its_rows_at_each_memory_limit` and
`test_cached_results_above_the_memory_limit_spill`.

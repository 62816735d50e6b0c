# An aggregate ordered by large compressed values exceeds the memory limit

**Found by** an independent tester (a model) of the engine's hash keys.

**How it showed.** `string_agg(... ORDER BY body)` over 8,000 compressed values of 150 kB failed with `53000` under a limit of 64 MB, instead of taking
the row path. The scan node peaked at 1.5 GiB.

**Cause.** Unconfirmed. By reading, partial states leave their thread before they reach the size at which the scan is refused.

**Fix.** Not attempted.

**Cost.** None.

**Test.** `test_an_aggregate_ordered_by_large_values_respects_a_small_memory_limit` in `tests/test_pushdown_guards.py`, an expected failure.

**Fixed later.** See [deterministic scans, and errors as masks](scan-order-and-errors.md).

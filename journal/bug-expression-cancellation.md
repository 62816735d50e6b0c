# A cancelled scan kept running

**Found by** an independent tester (a model) of limits and security.

**Symptom.** A `LIKE` with 500 wildcards over long texts still used a core 35 s after its cancellation.

**Cause.** The engine checks for cancellation between batches, and leading predicates run on a whole segment. One row can take milliseconds.

**Fix.** The row loops that expressions share check every 16 rows. Vectorized kernels have a bounded cost for each row, and do not.
The two related reports, a runaway join that blocked other scans and idle cursors that locked sessions out, were already fixed by the scheduler
(`test_runaway_joins_block_no_query_of_their_role`, `test_idle_cursors_block_nobody_and_lose_no_row`).

**Cost.** A counter in those loops. Not measured. The work on a single value still cannot be interrupted.

**Test.** `test_cancellation_stops_an_expensive_expression`.

# Local times were an hour off with daylight saving time all year

**Found by** an independent tester (a model) of SQL.

**How it showed.** With `TimeZone = 'EST5EDT,0/0,J365/25'`, the total for `paid_at::date = '2026-06-01'` was 1200010.00 instead of 1560010.00.

**Cause.** Each year's daylight time ends at the instant at which the next begins. `pg_next_dst_boundary` reports only the first of
the two transitions, so the table for scan nodes had standard time throughout.

**A failed attempt.** The report suspected a wrong initial offset in a zone without transitions. Comparing that with `pg_localtime` changed nothing.

**Fix.** If the offset before a transition is not the one after the previous transition, the kernels refuse the zone. PostgreSQL's own
functions then convert the times.

**Cost.** No vector kernels in such zones. Not measured.

**Test.** `test_an_uncommon_function_gives_the_result_of_pages[daylight_time]` in `tests/test_pushdown_equivalence.py`.

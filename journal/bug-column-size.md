# `pg_column_size` of a `numeric` was three bytes too large

**Found by** an independent tester (a model) of SQL.

**How it showed.** `sum(pg_column_size(balance))` was 59997 instead of 42000.

**Cause.** Scan nodes store a numeric as a scaled integer, and rebuild it with a four-byte header. The heap uses one byte.

**Fix.** A query that calls a function of a value's storage reads pages.

**Rejected.** One-byte headers in all results would make the size of a computed value, such as `sum(balance)`, too small.

**Cost.** Those queries do not use scan nodes, and fail in `require` mode. A call inside a user-defined function is not detected.

**Test.** `test_an_uncommon_function_gives_the_result_of_pages[column_size]` in `tests/test_pushdown_equivalence.py`.

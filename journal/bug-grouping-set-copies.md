# A `CUBE` copied a local input for each grouping set

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** With 300,000 local rows and 64 sets, the backend grew by 1,139 MiB and the scan node by over 2 GiB.

**Cause.** Each set has a copy of its input's plan, but the limit of 128 MiB counted a local input once.

**Fix.** The estimated size of the copies, with `IN` lists and own writes, has the same limit. Beyond it, PostgreSQL computes the sets.

**Cost.** Such a query takes the row path.

**Test.** `test_grouping_sets_do_not_copy_a_large_local_input` in `tests/test_pushdown_subqueries.py`.

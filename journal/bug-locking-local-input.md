# A join with a `FOR UPDATE` subquery crashed the writer

**Found by** an independent tester (a model) of queries. No release had the bug.

**How it showed.** `loans JOIN (SELECT ... FROM dealers FOR UPDATE) d` ended in SIGSEGV at executor start, every time.

**Cause.** The subquery became a local input, which is planned a second time. Finishing a plan renumbers its row marks in place, so
they were renumbered twice. Only the joining level's row marks were checked.

**Fix.** No local input contains row marks at any depth. A CTE or a subquery that locks rows counts as volatile, so that a scan does not
change which rows are locked. Reading `createplan.c` for other shared state found the level of an indexed `min` or `max`, which is excluded too.

**Cost.** Those joins run in PostgreSQL. Not measured.

**Test.** `test_a_locking_subquery_is_not_a_local_input` in `tests/test_pushdown_equivalence.py`.

# An indexed `max` in a local input crashed the writer

**Found by** an independent tester (a model) of queries. No release had the bug.

**How it showed.** `loan_id NOT IN (SELECT max(loan_id) FROM loans UNION ALL SELECT 0)` ended in SIGSEGV, or in
`subplan "InitPlan 3" was not initialized`.

**Cause.** As for [nested local inputs](bug-nested-local-input.md), but here PostgreSQL's `create_minmaxagg_plan` appended the InitPlan.

**Fix.** A query level that can use that plan is no part of a local input. The search for siblings of
[the row mark crash](bug-locking-local-input.md) had already excluded it. PostgreSQL runs such a join; the cost was not measured.

**Test.** `test_a_subquery_can_read_a_maximum_from_an_index` in `tests/test_pushdown_equivalence.py`.

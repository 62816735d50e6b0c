# A local input inside another one crashed the writer

**Found by** an independent tester (a model) of queries. No release had the bug.

**How it showed.** `NOT IN` with a subquery over a join with `VALUES` ended in SIGSEGV, or in `subplan "InitPlan 4" was not initialized`.

**Cause.** Planning the subquery a second time appended an InitPlan to its level's list, which the finished first plan shared. That plan
then contained a subplan with a higher ID than its own, and the executor initializes subplans in order.

**Fix.** A scan copies its level's list before it adds to it. It costs nothing.

**Test.** `test_a_local_input_can_contain_another_one` in `tests/test_pushdown_equivalence.py`.

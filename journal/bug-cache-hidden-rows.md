# The aggregate cache gave hidden rows to a role's expressions

**Found by** two independent testers (models), of the aggregate cache and of SQL answers.

**Symptom.** A role derived a hidden balance from the CPU time of an expensive branch. With a policy that can fail, it derived a hidden value from
whether an error occurred.

**Cause.** The cache's normal form treats a policy as one more predicate. It lifted the policy into a group key, moved the role's conditions below the
policy's join, and let the role filter the groups of other roles' states. The rules for a join's changes also pair new rows with the old rows of a
policy's table.

**Fix.** The request says whether the plan has hidden rows. Its input then stays as it is, so a state can match only with the same filters and joins
in the same order. Such a query contributes to no merged state, and uses no rule that combines rows of different LSNs.

**Second attempt.** A tester of the fix timed a row version that a transaction had inserted and then hidden before its commit. Under hidden rows, a
table's changes now cancel before any expression sees them. Without a policy, a role can still time a version that was overwritten before its commit,
in a table that it may read whole.

**Cost.** Under a policy or a barrier view, exact repeats are still cached, but new parameters, moving time bounds, and joins whose small side changed
are scanned. The scan protocol has version 8. Between releases with versions 7 and 8, queries do not use the cache.

**Test.** `tests/test_aggregate_cache_isolation.py`.

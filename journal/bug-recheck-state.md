# A recheck read parameters and CTEs that nothing had set

**Found by.** An independent tester (a model) of statements that write.

**Symptom.** A columnar `DELETE` behind concurrent updates removed rows that no longer matched, skipped others, or crashed the writer. An
`UPDATE` in a CTE made its statement read 150,000 rows of another CTE instead of 100,000.

**Cause.** PostgreSQL's EvalPlanQual assumes that the statement has already run each subplan that a recheck runs. Before each recheck it
overwrote all parameters with the statement's, including those that only the recheck had set. A CTE scan appended to the statement's
tuplestore from a second copy of the CTE's plan. A columnar scan runs no subplan, so it always met both. Plans on pages met them too if only
the changed row reached the subquery: a data-modifying CTE then ran twice, and a correlated CTE returned the rows of another outer row.

**Fix.** Patch 0012. A recheck receives only the external parameters of its plan, which PostgreSQL computes first. An uncorrelated CTE has
one running plan, and a correlated one is private to the recheck. A rescanned `LockRows` discards its recheck. Copying every parameter whose
InitPlan had run was rejected, since it still overwrites those of a paused nested loop.

**Cost.** None measured. No query left the scan nodes. A recheck evaluates a correlated CTE again.

**Test.** `tests/test_rechecks.py`.

# `migrate cut-over` can succeed with commits that the source lost in a failover

**Found by** an independent tester (a model) of earlier leads.

**Symptom.** An operator enables `failover` on the migration's subscription, and the source fails over to a lagging asynchronous standby that has the slot.
`cut-over --comparison-jobs 0` then reports success, with 1,300 rows in the cluster and 1,200 in the source. The default comparison refuses the cut-over.

**Cause.** The cluster has applied commits that the standby never received, and skips the new primary's commits up to that LSN. The standby has the same system identifier,
and the timeline is not checked.

**Status.** Open. No fix was tried. Recording the source's timeline at `start` would detect it.

**Test.** `test_cut_over_without_comparison_detects_commits_that_a_source_failover_lost` in `tests/test_migrate_interruptions.py` is an expected failure.

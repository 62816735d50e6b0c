# `migrate cut-over` succeeded with commits that the source lost in a failover

**Found by** an independent tester (a model) of earlier leads.

**Symptom.** An operator enables `failover` on the migration's subscription, and the source fails over to a lagging asynchronous standby that has the slot.
`cut-over --comparison-jobs 0` then reports success, with 1,300 rows in the cluster and 1,200 in the source. The default comparison refuses the cut-over.

**Cause.** The cluster has applied commits that the standby never received, and skips the new primary's commits up to that LSN. The standby has the same system identifier,
and the timeline is not checked.

**Fix.** `start` records the start time of the source's postmaster. The cut-over compares all tables, whatever `--comparison-jobs` is, if that time has changed or is not recorded, or if the subscription
has `failover`, with which it can have followed another primary and returned. So a switchover that lost nothing still succeeds.

**Rejected.** The timeline does not change when a data directory is restored from a disk's snapshot. Comparing the switch point with the applied LSN proves nothing once the new timeline has passed that LSN.

**Cost.** After a plain restart of the source, the cut-over also reads every table.

**Test.** `test_cut_over_without_comparison_detects_commits_that_a_source_failover_lost` and `test_comparison_is_skipped_only_for_the_postmaster_of_the_start` in `tests/test_migrate_interruptions.py`.

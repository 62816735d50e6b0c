# A reader's parallel worker did not check freshness in a page wait

**Found by** a developer (a model), who reproduced a lead of an earlier review.

**Symptom.** Without a writer and storage, a statement whose parallel worker waited for a page did not fail with `57P03`. It kept waiting.

**Cause.** The flag that makes a [long page wait](bug-snapshot-before-log-outage.md) check freshness again was private to the leader.

**No stale answer was possible.** The leader establishes freshness before it plans, and a worker reads at the leader's LSN. The flag selects only
which error ends a wait.

**Fix.** The flag is in shared memory, and a worker reads that of its leader. Setting it in every worker would fail a superuser's open
transaction, which needs no writer.

**Cost.** One atomic store for each statement. Not measured.

**Test.** `test_parallel_worker_without_pages_fails_when_freshness_is_unknown`.

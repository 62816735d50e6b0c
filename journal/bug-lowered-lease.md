# A restart waits for a lease that was lowered

**Found by.** An independent tester (a model) of the fix for unequal leases.

**Symptom.** After a clean stop with `log.lease = 10m`, a start with `2s` elected no writer.

**Cause.** A starting log node waits for the duration in the registry, because it may have granted it. Nothing records a
release.

**Fix.** Open. No attempt yet.

**Cost.** None.

**Test.** The expected failure `test_restart_after_a_clean_stop_uses_a_lowered_lease`.

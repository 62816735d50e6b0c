# ROLLBACK PREPARED found its WAL segment removed

**Found by.** An independent tester's (a model's) history checker, once.

**Symptom.** `ROLLBACK PREPARED` failed with `58P01`, "requested WAL segment has already been removed". The error did
not recur in that run, which violated no other rule.

**Cause.** Unknown. `FinishPreparedTransaction` reads the prepare record from the WAL without `TwoPhaseStateLock`, so a
checkpoint could move the state to a file and remove the segment meanwhile. That is from reading the code.

**Fix.** Open. No attempt yet.

**Cost.** None.

**Test.** None, because it has not been reproduced.

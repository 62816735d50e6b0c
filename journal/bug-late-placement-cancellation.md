# A placement change noticed its cancellation late

**Found by.** A model that read the code.

**Symptom.** If a shard could not publish, a cancelled change or an outdated repair kept the placement's lease for up to 15 s longer.

**Cause.** The change read the cluster's record and the newest plan only between its waits for a flush.

**Fix.** It also reads them four times a second during that wait. A failure of this check ends the change. If it only ended the wait, the change could go on without
[the evidence of a publication](bug-removal-without-store.md).

**Cost.** Four conditional GETs a second during the wait.

**Test.** `test_placement_change_notices_its_cancellation_during_a_flush` in `tests/test_flush.py`.

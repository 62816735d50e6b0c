# A restore accepted a time before an expired ROLLBACK PREPARED

**Found by.** An independent tester (a model) of storage and restore.

**Symptom.** If no commit followed the rollback and retention had passed, `restore --to-time` succeeded without the
transaction that was prepared at that time.

**Cause.** A checkpoint recorded only the time of the last commit, so nothing showed that an expired abort or prepare
record was later than the target.

**Fix.** That time covers abort and prepare records too, so the restore is refused as outside retention. Checkpoints
that 0.1.0 wrote keep their time.

**Cost.** None.

**Test.** `test_time_before_an_expired_two_phase_record_is_refused` in `tests/test_restore.py`.

# A backup copied damaged access rules over the intact ones

**Found by.** An independent tester (a model) of earlier leads.

**Symptom.** After a bit of the source's `access/rules` had flipped, a backup exited with 0, and no backup in the destination could be restored.

**Cause.** It copied that object's bytes without decoding them, and all backups share the copy.

**Fix.** It copies only bytes that decode. If the object is damaged or lost, it still backs up the data, and then fails.

**Cost.** One more request for each backup.

**Test.** `test_damaged_access_rules_fail_the_backup_and_stay_out_of_it` in `tests/test_backups.py`.

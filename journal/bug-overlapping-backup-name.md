# One of two overlapping backups failed

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Of two backups that started together on a quiet cluster, one exited with `"backup-..." already exists`. Nothing was lost.

**Cause.** A backup is named after its LSN, and both chose the name from a list that lacked the other.

**Fix.** The loser starts over, as it does when a backup whose files it shares is deleted.

**Cost.** While the winner still runs, both can upload the same file.

**Test.** `test_backup_succeeds_if_an_overlapping_one_takes_its_name` in `tests/test_backups.py`.

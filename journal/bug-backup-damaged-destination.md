# Backups inherited a damaged file

**Found by.** An independent tester (a model) of backups.

**Symptom.** After one flipped bit in the destination, later backups succeeded, and none of them could be restored.

**Cause.** A backup skipped each file that the destination listed with the right size.

**Fix.** It reads such a file back, and uploads it again if the checksum differs. The name stays, so the earlier backups are repaired too.
A backup whose manifest is unreadable is deleted once a new one is complete. A listing cannot replace the read, because silent damage changes
neither the size nor the time.

**Cost.** A single `backup` downloads all files that it shares with earlier ones. With `--interval`, a process reads each once, and then 256 MiB in each
backup, so damage to a large destination is found only after a round through it.

**Test.** `test_backup_replaces_a_damaged_file` and `test_backup_with_a_damaged_manifest_is_not_listed_again` in `tests/test_backups.py`.

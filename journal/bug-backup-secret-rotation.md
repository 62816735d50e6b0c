# A continuous backup failed for good after a rotation of the secret

**Found by.** A model's inventory of the manual's caveats.

**Symptom.** `backup --interval` stayed up after the secret was rotated, but every backup failed. The procedure restarts only nodes.

**Cause.** The command read its configuration once.

**Fix.** Each backup reads both files again, and checks the destination's identity again.

**Cost.** A few more GETs for each backup.

**Test.** `test_running_backup_adopts_a_new_secret` in `tests/test_backups.py`.

# A cleanup deleted files of a complete backup

**Found by.** An independent tester (a model) of history, snapshots, branches and backups.

**Symptom.** A backup was listed as complete, and its restore failed with `object ... does not exist`. Three continuous backup processes
damaged 2 of 137 backups without a fault. One DELETE request that landed late did the same without any overlap.

**Cause.** A backup stored each file under the source's name. The cleanup assumed that a file which two backups omit is never needed again.
But a backup takes its system state from whichever shard is slowest, so a name could return. The next backup then found the file, or
uploaded it, just before the deletion landed.

**Fix.** A name in the destination is never reused. A backup appends its own ID, or inherits the name from a backup that still exists after
its own holds do; see [formats](../docs/internals/formats.md#backups). A lock between the commands would not have covered the late request.

**Cost.** A file that returns after a gap is copied again. So are the files of an unfinished backup of the previous release. Its complete
backups are inherited from as they are.

**Test.** `overlapping_and_delayed_commands_damage_no_backup_or_branch` in the storage simulation, whose backups omit random files.
`reused_backup_names_are_caught` shows that it finds the bug. The earlier simulation had one shard, so no name returned.
`test_backups_share_files_and_never_reuse_a_deleted_name` in `tests/test_backups.py`.

# What was left of a deleted branch destroyed the next one of its name

**Found by.** Independent testers (models) of branches and of copies.

**Symptom.** After `branch delete staging` and a new `staging`, the new branch lost objects or acknowledged commits. There were four triggers:
a paused storage node swept its files, a partitioned one replaced its manifests, a DELETE request landed late, and a suspended
`branch delete` resumed. Nodes that missed the three seconds of a deletion never exited, and their pins blocked the name.
An interrupted `local up --branch` blocked it too.

**Cause.** Both branches had the same keys, and generations started at 1 in both. The mark of a deletion was deleted with the rest.

**Fix.** Only the record `cluster` keeps its name. It changes by conditional PUT, is never deleted, and names a random directory for everything
else; see [formats](../docs/internals/formats.md#branches). The bucket client applies the directory, so no caller can omit it. A creation
may replace any incomplete branch, because they share no object.

Two other designs lost. A new prefix for each creation would have changed the configuration file on every host. A separate pointer
would have needed a second protocol to fence creations.

**Cost.** A deleted branch leaves one small object. The previous release refuses a new branch, because of the record's new field. Its own
branches open as before. The location of a branch's Iceberg tables changes with each creation.

**Test.** `tests/test_branch_names.py`. In the storage simulation, `overlapping_and_delayed_commands_damage_no_backup_or_branch` has nodes that never
notice a deletion, and `reused_branch_directory_is_caught` shows that it finds the bug.

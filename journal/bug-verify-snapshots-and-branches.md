# `verify` passed unreadable snapshots and branches, and failed intact clusters

**Found by.** An independent tester (a model) of snapshots and branches.

**Symptom.** `verify` printed "No problem found" for a snapshot that had lost a hold. It also reported missing objects if a snapshot was deleted while it ran.

**Cause.** It went from the holds that exist to the names that exist. It never read the list of snapshots, a held file or a branch. It assumed that its pin keeps
the files of a released hold, but those of an old snapshot are far below the pin.

**Fix.** It reads each listed snapshot's manifests and files, and checks each branch like a cluster. It also accepts a bucket of backups. A problem counts only if its snapshot,
hold or branch still exists after the check.

A model's reading of the code then suggested that a lost list of snapshots passes, also in a destination of backups, and a test confirmed it: a missing record read as an empty list.
The record is created before the first hold, so a hold without it is now a problem. So is a destination without a complete backup, including one whose first backup still runs.
An independent tester (a model) of the operator's tools found the same, and that the next backup then deleted the files of all earlier ones. That backup now fails, as it does for a damaged record.
So does the creation of a snapshot or a branch, whose new list hid the loss. The same tester deleted part 0 of a stopped writer's unlogged tables, which passed as an upload that never finished.
It is now a problem if `log/stop` records a clean stop without a successor, also while that upload is only delayed.

**Cost.** It also downloads the files that only snapshots and branches have, each once.

**Test.** `tests/test_verify_copies.py`.

# `set-log-members` accepted nodes that filled while they caught up

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** The command succeeded, and every write then failed. The same happened with a full member if the removed one was paused.

**Cause.** It checked the disks only before the copy of the log. One status timeout also counted as stopped writes, which skipped the check.

**Fix.** A log node reports `available_bytes`, which must exceed the retained WAL that it lacks. The check is skipped only if the current
members report so many full disks that writes have stopped, or if the command names the current members.

**Cost.** One more field in the status of log protocol 2, which is not released. If full and lost members together have stopped writes, one command
must name a working majority. WAL that is written during the change is not counted.

**Test.** `change_to_a_majority_without_space_for_the_retained_log_is_refused` and
`unreachable_removed_member_does_not_allow_a_change_to_a_full_majority` in the log crate.

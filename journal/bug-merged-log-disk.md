# A log disk with restored old segments served truncated WAL

**Found by.** An independent tester (a model) of earlier leads.

**Symptom.** A backup of one log node was copied into its newer directory with `cp -n`. Scans then included an INSERT
that never committed, or every subscriber stopped on an invalid record.

**Cause.** Each frame has its term, but only the last segment's frames were compared with the term history.

**Fix.** Recovery removes every segment whose first frame belongs to another term. Each read from a file compares each
frame, and a mismatch marks the segment for repair from a peer.

**Cost.** One binary search for each frame that is read from a file; not measured.

**Test.** `truncated_entries_do_not_return_from_a_backup` in the `log` crate.

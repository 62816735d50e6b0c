# A resumed drain waited for a stopped scan node

**Found by.** An independent tester (a model) of the fix of interrupted placement changes.

**Symptom.** An interrupted `remove-nodes` stayed unfinished until `--drain-timeout`.

**Cause.** A storage node waits for a silent scan node, because it can be the partitioned one itself. That also covered
a node that refuses connections.

**Fix.** A stopped node counts as having no scan, as it does for the command.

**Cost.** None.

**Test.** `test_storage_node_finishes_or_cancels_an_interrupted_change` in `tests/test_scaling.py`.

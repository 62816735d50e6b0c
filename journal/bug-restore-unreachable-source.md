# A restore treated an unreachable source as lost

**Found by.** A developer (a model), as the remainder of [an earlier fix](bug-restore-after-blocked-login.md).

**Symptom.** If connections to a running source timed out, the restore warned, exited with 0, and omitted acknowledged commits.
It did the same during a joint membership of which only the new majority ran.

**Cause.** Every failed TCP connection counted as a stopped node. But a firewall, a paused host and the full listen queue of a
paused process cause timeouts. The majority was also counted among configured nodes instead of members.

**Fix.** Only a refused connection shows that a node is stopped. The members come from the log's registry, and a majority of
either list of a joint membership counts.

**Cost.** A restore from lost hosts needs `--to-lsn`, which the error states, or a `--to-time` before a published commit.

**Remainder,** [fixed later](bug-restore-without-proof.md). A firewall that refuses connections is indistinguishable from stopped nodes. The bucket was examined for other evidence, and has none:
writers and log nodes renew no object there, and a scan node's pin does not show whether the log has survived.

**Test.** In `tests/test_restore.py`: `test_restore_of_an_unreachable_source_needs_a_published_target`,
`test_restore_during_a_joint_membership_omits_no_commit`, and `test_restore_of_a_source_behind_a_rejecting_firewall_is_refused`.

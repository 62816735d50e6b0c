# `set-log-members` accepted members of which no majority could take WAL

**Found by.** An independent tester (a model), from reading the code.

**Symptom.** The command began a change whose new majority needed a node with a full disk, or a member that the writer did not
reach. Commits need that majority from then on.

**Cause.** It checked only that a majority answers the command.

**Fix.** It also counts such nodes as failed, and refuses. If the current members have no working majority either, it proceeds, so
that full nodes can be replaced one by one. Its final check now keeps each member's last status; before, one timeout of an
unreached member counted as success.

**Cost.** Up to 2 s for each removed member that is paused or partitioned. Whether the writer reaches an added node is still known
only after the change begins; a second command reverts it.

**Test.** The last four tests of `tests/cluster/membership.rs` in the log crate, and
`status_timeout_does_not_hide_that_the_writer_ignores_a_member`.

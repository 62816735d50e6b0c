# The restore's check of its source read too much, and counted nodes that are not members

**Found by.** An independent tester (a model) of that check.

**Symptom.** With the newest state object lost, a restore to an earlier LSN failed. With a replaced log node still in
the configuration, a running majority counted as lost, and the restore omitted its commits with a warning.

**Cause.** The check downloaded the newest system state only to learn an LSN, and it counted configured log nodes
instead of members.

**Fix.** The published LSN comes from the manifests alone. An answer from a majority of the members counts as a running
log.

**Cost.** None. A [later fix](bug-restore-unreachable-source.md) counts paused members too.

**Test.** `test_restore_to_an_earlier_lsn_needs_no_later_state_object` and
`test_restore_of_a_writer_without_storage_nodes_needs_a_published_target`.

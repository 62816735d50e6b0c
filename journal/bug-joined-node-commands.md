# Two commands forget a joined node

**Found by** an independent tester (a model) of operations.

**Symptom.** A second `remove-nodes` of a joined node fails with "the cluster has no storage or scan node named", although the first one succeeded. For a configured node, both succeed.
`status` omits a joined scan node that was replaced and runs again, until it gets shards.

**Cause.** The removal deletes the node's entry, and no file has its name, so the repetition cannot be told from a misspelled name. The cause in `status` was not traced.

**Not fixed.** The node is removed, or gets its shards, in either case.

**Test.** The expected failures `test_removal_of_a_joined_node_can_be_repeated` and `test_status_lists_a_replaced_joined_node_that_runs_again` in `tests/test_redundancy.py`.

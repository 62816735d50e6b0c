# Nothing ended an interrupted change of the placement

**Found by.** A model that listed the limits in the documents.

**Symptom.** After `add-nodes`, `remove-nodes` or `rebalance` was killed, shards kept their extra followers until the command was
repeated.

**Cause.** Only the command took the steps of a change.

**Fix.** The command renews the record `change-lease` each second, and releases it when it returns. A storage node that finds it
unchanged in ten polls takes it over, and releases the followers that do not serve. Before the switch, that cancels the change.
After it, the node first waits until every scan node reports no earlier scan, or for `--drain-timeout`.

The first fix let the node switch too. An independent tester (a model) showed that a partitioned node then judged itself ready,
and removed the last working follower.

**Cost.** One more record and one more thread on storage nodes. A command that cannot write to the object store for 10 s can be
cancelled, and must be repeated.

**Test.** `test_storage_node_finishes_or_cancels_an_interrupted_change` in `tests/test_scaling.py`.

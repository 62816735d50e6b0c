# Nothing resumed an interrupted change of the placement

**Found by.** A model that listed the limits in the documents.

**Symptom.** After `add-nodes`, `remove-nodes` or `rebalance` was killed, shards kept their extra followers until the command was
repeated.

**Cause.** Only the command took the steps of a change.

**Fix.** The command renews the record `change-lease` each second, and releases it when it returns. A storage node that finds it
unchanged in ten polls takes it over, and runs the same code with the same timeouts. Each process accepts the steps that another
one has taken.

Letting nodes finish every change was rejected: a removal that the command had refused would happen later, unannounced.

**Cost.** One more record and one more thread on storage nodes. Ctrl-C no longer halts a change; `rebalance` cancels it before the
switch.

**Test.** `test_storage_node_finishes_interrupted_changes` in `tests/test_scaling.py`.

# A change of the placement stranded a server that could not reach the store

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `set-shard-count` succeeded within seconds while only the writer was cut off from the object store. The writer's uncached page reads then waited until the partition ended.

**Cause.** Servers learn the placement only from the store. The last step of a change assumed that four seconds were enough for that, and released the previous followers.

**Fix.** A server reports its placement's generation to health checks. The last step of a doubling, `add-nodes`, `remove-nodes` or a repair waits for each server that answers with an earlier one, and names it.

| Rejected option | Reason |
|---|---|
| A storage node's refusal carries the placement | It needs a new message, and each backend would have to pass the placement to the others |
| Also wait while another repair is due | Built. An independent tester (a model) of the fix showed that a reader without the store then kept a lost storage node's shards on one follower |
| Also wait for a server that does not answer | A lost reader would delay every change |

**Cost and limit.** Such a partition prolongs the change, up to `--drain-timeout` or the next repair. After that the server is stranded as before, and so is a server of d61702b, which reports no generation.

**Test.** `tests/test_stale_placement.py`, whose expected failure shows that limit.

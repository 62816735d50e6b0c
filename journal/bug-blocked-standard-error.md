# Sessions hung on a blocked standard error

**Found by.** An independent tester (a model) of the log and the lease.

**Symptom.** While nothing read a writer's standard error, each session that logged a message hung with its locks. The writer kept its lease.

**Cause.** PostgreSQL's processes inherited the node's standard error, and write to it without a timeout.

**Fix.** If it is a pipe, socket or terminal, the server of a writer or reader gets a pipe of its own, which the node copies into its bounded queue. If it is a file, a
writer makes an empty write to it each second, and is impaired while that hangs, so a standby takes over.

A tester of the operator's tools found that a storage node blocked in the same way when it took a shard over, and published nothing. All nodes but log nodes now use the queue.

A pipe in front of a file was rejected: messages above 4 KiB from different processes could then interleave, which breaks JSON lines.

**Cost.** One more thread in each of those nodes, and two in a reader. Messages are dropped while standard error is blocked, and the last ones if the node is killed.

**Test.** `tests/test_blocked_writers.py`, and the scenario `block_writer` of the fault runs.

# Two faults that prevent an election

Both leave a log majority running. `tests/test_election_limits.py` has an expected failure for each. Neither loses a commit.

## A restarted log node while another is down

Nodes A and B run, C is down, and the writer is gone. B has restarted. Compare two histories:

1. B's disk is intact.
2. A writer committed a record on B and C while A lagged. B's disk was then rolled back to before that record.

A and B can have the same state in both, and a commit does not touch the object store. So a candidate cannot tell them apart, and an election loses the commit in the second.
The model check finds that history with the seeded bug `TrustUnverifiedNodes`. No rule is safe after a crash of the writer.

After a *clean* stop, `log/stop` has the end of the log and the writer's takeover term. While the registry has that term, no later commit exists, so a majority in which one node holds that
writer's WAL through this LSN could elect. It is the argument by which a [running writer](bug-unwon-term.md) wins. It was not built: the proposer would need a
third kind of proof, which it checks in the registry that its own registration returns, and the model would need clean stops. An error there loses commits, whereas this limit ends when the missing node returns.

## An object store that refuses uploads

A log node stores no vote, because its disk can be rolled back. It learns its term from the registry at each start, which is safe only if every term is there before any node has seen it.
Suppose a standby wins term 8 from B and C without registering it, and B then restarts and reads term 7. The old writer has a majority with A and B, and both writers commit.
The model check finds the same loss with `TermFromDisk`. A restarted node could ask a majority of its peers instead, but then a cluster whose nodes all restart would have no authority.

The new writer also needs the store to learn whether its predecessor saved unlogged relations.

# Running nodes served a discarded history

**Found by.** An independent tester (a model) of the log.

**Symptom.** After an election with `log.trust_unverified_nodes` had lost commits, a running reader returned 2,001 where
the writer had 1,000,001.

**Cause.** A subscription named only an LSN. The new log reused LSNs below the reader's position, so each freshness
check passed.

**Fix.** Log nodes send subscribers their term history. Each process keeps the newest history and the highest LSN that
it has received, and exits if a later term starts below that LSN. It refuses such WAL from a node with an older history.
The state belongs to the process, because scan and storage nodes replace their subscriptions. Returning an error was
rejected: the other threads keep answering.

A node that reached the new writer and no log node still answered from the old history. So each handshake of a writer now
carries its last 30 terms, which the peer checks in the same way. Every connection of a writer is younger than its election.

That was not enough: an isolated scan node still gave a reader a total of 1. So readers, scan nodes and storage nodes pass
the newest terms on, and replace their connections to scan and storage nodes when the terms change. A node that stays
isolated for 30 elections cannot check the terms between, so it fails such handshakes until it reaches a log node.

**Cost.** One message for each connection and term, one mutex for each batch, and one reconnection for each link after a
failover; not measured.

**Test.** `test_nodes_stop_serving_the_wal_that_a_forced_election_discarded` in `tests/test_log_nodes.py`, and the test after it.

[A reader's base backup](bug-base-backup-terms.md) was a sibling.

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

Still open: a node learns of the fork only from a log node. One that reaches the new writer and no log node answers from
the old history. Closing that needs the term in each scan, page and freshness request.

**Cost.** One message for each connection and term, and one mutex for each batch; not measured.

**Test.** `test_nodes_stop_serving_the_wal_that_a_forced_election_discarded` in `tests/test_log_nodes.py`.

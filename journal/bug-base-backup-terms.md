# A reader kept a base backup that an election had discarded

**Found by.** An independent tester (a model) of [the fork detection](bug-forked-history.md).

**Symptom.** A reader restarted during a log outage, and a forced election then discarded the WAL of its base backup. It
answered nothing while the new log was shorter. If that log had a record boundary at its LSN, it continued with the discarded
system state. No wrong answer was shown.

**Cause.** A process knew only the terms of WAL that it had received itself, and a base backup had none.

**Fix.** Each part of a base backup carries the term history under which the storage node received that WAL. The reader
registers it like WAL of its own, before it contacts a log node or a writer. State from a manifest needs no terms, because no
election ends the log below a manifest.

A handshake has only the last 30 terms, so a node that had missed more could not see a fork in an earlier one. It now fails the
handshake until a log node has sent it the whole history. An exit was rejected, because nearly all such nodes have valid WAL.

**Failed attempts.** The first fix restarted the reader if the writer's LSN was below its base backup, which missed a log that had
already grown past it. The terms in the storage node's handshake cannot be used, because they can lag behind its WAL.

**Cost.** About 20 bytes for each term in each 4 MiB part, in the unreleased version 2 of the storage protocol.

**Tests.** `test_reader_drops_a_base_backup_that_an_election_discarded` in `tests/test_log_nodes.py`, and
`recent_terms_that_omit_an_unknown_term_prove_nothing` in the log client.

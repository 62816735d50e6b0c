# A failed repair kept its temporary file

**Found by.** An independent tester (a model), from reading the code.

**Symptom.** If no peer had a corrupt segment's entries, and the segment was then trimmed, `repair.tmp` stayed on the log disk. It
took up to one segment of space, and was never read.

**Cause.** Only the rename of a successful repair removed the file.

**Fix.** The repair thread deletes it after each round, which also covers a crash.

**A related suspicion that did not hold.** A node that catches up starts where its reachable peers start, if the manifests cover that
LSN, even if a replication slot needs earlier WAL. Peers never trim such WAL, so that takes a peer that has lost a segment. The node
then refetches the WAL once the third node returns. Refusing the catch-up instead would stop commits until then.

**Cost.** One `unlink` a second.

**Tests.** `failed_repair_leaves_no_temporary_file` and `wal_of_a_slot_is_refetched_after_a_catch_up_from_an_incomplete_peer` in the log crate.

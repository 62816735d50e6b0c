# An idle cluster kept replaced files

**Found by** a test that timed out on a slow machine. Three tests were then changed to write WAL while they waited, which a review (by a model) listed as a bug.

**Cause.** A pin also kept the files of manifests that covered exactly its LSN, and the pins of an idle cluster stay at its last LSN.

**Fix.** A pin keeps the files of manifests that cover a *higher* LSN. A snapshot needs only history, which the newest manifest has. A scan node's load
needs the files of one manifest, so it pins one byte below that manifest's covered LSN. The record's format is unchanged.

**Rejected.** Periodic WAL records on an idle writer would make every shard publish forever.

**Cost.** None measured.

**Tests.** `test_idle_cluster_deletes_a_replaced_file` in `tests/test_storage_nodes.py`, and `pin_at_the_covered_lsn_keeps_no_replaced_file` in the lake crate.
The three tests wait without writing again.

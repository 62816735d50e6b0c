# Damaged log segments stayed unrepaired

**Found by.** An independent tester (a model) of the log. The second case was a documented limit.

**Symptom.** Damage to a sealed segment within the newest 160 MiB was not reported in 11 minutes. An oldest segment with
a damaged first frame counted as trimmed.

**Cause.** The scrub read only WAL that had left the in-memory tail. Recovery cannot tell a lost oldest segment from a
trimmed one.

**Fix.** The scrub reads every sealed segment from its file. A node whose log starts above the LSN that shards or slots
need fetches the missing range from a peer.

**Cost.** Each scrub reads up to `log.tail_bytes` more.

**Test.** `scrub_reads_sealed_segments_whose_entries_are_in_memory` and
`oldest_segment_is_fetched_again_if_its_first_frame_is_damaged` in the `log` crate.

**Sibling.** An independent tester (a model) of this fix damaged an oldest segment whose start every peer had trimmed.
The node now replaces it by the part that the peers have, if that includes all needed WAL.

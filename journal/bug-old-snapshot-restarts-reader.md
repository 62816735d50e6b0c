# A snapshot of nearly 2^31 transactions restarts its reader (open)

**Found by** a developer (a model), who reproduced a lead of an earlier review with a C function that consumes XIDs.

**Symptom.** A `REPEATABLE READ` transaction and one under `as_of` stayed open. Their columnar, sequential and index scans were correct at each of 32 checks, through
XID 2,146,107,389. Then the reader logged `a snapshot is nearly 2^31 transactions old` and restarted, which also ended a session without a snapshot.
It answered correctly afterwards.

**Cause.** The table of end LSNs orders 32-bit XIDs, so the startup process stops 2^20 XIDs before a comparison could be wrong.

**Why it is open.** The old snapshot must fail in any case, and no answer is wrong. To spare the other sessions, the startup process would have to terminate
the holders and wait for them, while it now never waits for a query. At 40,000 commits a second, the limit is 15 hours away, or 7 for the oldest `as_of`.

**Test.** None on a cluster: the reproduction took 8 minutes and 25 GB. `history_is_limited_to_comparable_xids` covers the limit.

# A snapshot of nearly 2^31 transactions restarted its reader

**Found by** a developer (a model), who reproduced a lead of an earlier review with a C function that consumes XIDs.

**Symptom.** A `REPEATABLE READ` transaction and one under `as_of` stayed open. Their columnar, sequential and index scans were correct at each of 32 checks, through
XID 2,146,107,389. Then the reader logged `a snapshot is nearly 2^31 transactions old` and restarted, which also ended a session without a snapshot.
It answered correctly afterwards.

**Cause.** The table of end LSNs orders 32-bit XIDs, so the startup process stops 2^20 XIDs before a comparison could be wrong.

**Fix.** The thread that trims the history terminates each session whose snapshot is `lakeshared.max_snapshot_xid_age` XIDs old, by default 2^26 below 2^31. The startup process
still waits for no query, and stops only if such a session has not exited by the old limit. The setting exists because the reproduction took 8 minutes and 25 GB.

**Rejected.** PostgreSQL's recovery conflict has a clearer message, but does not interrupt a backend that waits to write to its client.

**Cost.** The oldest usable snapshot is 3% younger.

**Test.** `test_snapshot_at_the_xid_age_limit_ends_only_its_session`, with a limit of 50,000.

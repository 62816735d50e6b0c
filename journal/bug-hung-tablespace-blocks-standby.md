# A stopping writer on a hung tablespace kept its standby waiting

**Found by** an independent tester (a model) of stops, as a regression of a fix for [unlogged rows](bug-unlogged-rows-lost-at-stop.md).

**Symptom.** The file system of a tablespace hung while a stopping writer read its unlogged relations. With a `writer.shutdown_timeout` of 15 s, the cluster had no writer after 90 s.

**Cause.** The node asks the others to wait from the start of its stop, and only the thread that was blocked withdraws that request. The disk probe covers only the data directory.
A repeated upload had the same gap before. A listing that blocked at the very start of the stop also left it without a deadline.

**Fix.** The lease's thread ignores the request while a listing, a read or the end of PostgreSQL's processes has taken over 15 s. The stop sets a deadline before its first listing.
Ending the request at the deadline was rejected by reading: it would lose the rows of a large table whose checksum is merely slow, and would miss the repeated upload.

A disk that hung before the signal blocked the listing that decides whether to postpone the stop, so the writer served and kept its lease without a limit. That listing now runs on its own thread.
After `writer.shutdown_timeout`, the node ends PostgreSQL as a crash does, and exits with 1. It serves until then, because the disk can return, and an earlier shutdown would only leave the cluster without a writer.

**Cost.** Once the lease has ended, a disk that needs over 15 s for one read of at most 16 MiB, or for the listing, counts as hung. A standby can then start with empty unlogged tables.

**Test.** `test_standby_takes_over_if_a_read_blocks_the_stop` and the two tests after it, in `tests/test_interrupted_stops.py`.

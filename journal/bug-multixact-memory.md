# Nodes hold all multixacts in memory (open)

**Found by** an independent tester (a model) of the log.

**How it shows.** With 96 MiB of multixact members, a storage node peaks at 313 MiB at its start instead of 96 MiB.

**Cause.** The system state keeps every SLRU segment, so that replay and visibility checks do no I/O and cannot fail.

**Why it is open.** Evicting segments makes those lookups fallible and blocking, on storage nodes, scan nodes and readers. That was not attempted.

**Test.** `test_multixacts_take_bounded_memory` in `tests/test_scan_memory.py` is an expected failure.

# `status --check` passed without redundancy

**Found by** an independent tester (a model) of membership and repair.

**Symptom.** It passed with a log member that the writer could not reach, with a standby that had a wrong secret, and with both followers of a shard
in one of two newly configured zones.

**Cause.** A log node's health ignored the writer. A standby counted as ready if its unauthenticated `/live` page answered. Zones came from the
placement, which learns them only at a rebalance.

**Fix.** A member without a writer is `degraded` while another log node has one, so repair also replaces it. A standby counts only if a majority of
the log has its heartbeats. Zones come from the file or the node's registration, also if only some nodes have one.

**Cost.** The check makes one more request to each log member.

**Test.** The three tests of `status --check` in `tests/test_redundancy.py`.

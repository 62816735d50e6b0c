# `flush` missed a failover

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** It waited 130 s for a paused writer and failed, although a standby had taken over after 3 s.

**Cause.** The standby had refused the first connection, and no attempt was repeated.

**Fix.** Failed attempts are repeated every second while another server's first attempt is pending.

**Cost.** None measured. The command ended after 11 s.

**Test.** `test_flush_follows_a_failover_from_a_paused_writer` in `tests/test_tool_sessions.py`.

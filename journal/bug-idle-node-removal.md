# `remove-nodes` trusted a partitioned follower of an idle cluster

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** The command removed the last follower that reached the log. Reads hung after the next commit.

**Cause.** It compared only applied LSNs, which are equal without new WAL.

**Fix.** Once all followers are ready, the command has the writer log a record with `pg_log_standby_snapshot()`, and a remaining
follower must apply it. A logical message was rejected, because consumers would receive it.

**Cost.** One more status round. If no writer answers, the follower must only reach the highest LSN of any follower, because a
writer can need the change to start.

**Test.** `test_last_follower_that_reaches_the_log_is_not_removed` in `tests/test_scaling.py`.

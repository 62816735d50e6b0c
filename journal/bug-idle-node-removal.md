# `remove-nodes` trusts a partitioned follower of an idle cluster (open)

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** The command removed the last follower that reached the log. Reads hung after the next commit.

**Cause.** From reading: it compares only applied LSNs, which are equal without new WAL.

**Fix.** None attempted yet. The command could first write a WAL record.

**Cost.** None yet.

**Test.** None. The reproduction needs about two minutes without WAL.

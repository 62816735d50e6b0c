# `set-log-members` accepted members of which no majority ran

**Found by.** An independent tester (a model), from reading the code.

**Symptom.** With `log1` stopped, `set-log-members log1 log2` made the membership joint and timed out. Every later election needed
`log1`, so a failover would have waited for it or for a second command.

**Cause.** The command checked only that added nodes answer.

**Fix.** It asks every named node, and changes nothing unless a majority answers.

**Cost.** Up to 2 s for each named member that is paused or partitioned.

**Test.** `change_to_a_stopped_majority_is_refused` in the log crate.

# A failed membership change could not be reverted

**Found by.** An independent tester (a model) of the log.

**Symptom.** Two added nodes failed while they caught up. `set-log-members` with the original members never finished,
and every connection was refused.

**Cause.** The proposer looked at the generation in an acknowledgement only once its term was committed, and the joint
term could not commit.

**Fix.** It checks for a newer generation or term in every acknowledgement.

**Cost.** None.

**Test.** `change_to_failed_nodes_can_be_reverted` in `consensus`.

# A vote outlasted the writer's shorter lease

**Found by.** A lead from a model's reading of the code.

**Symptom.** Log nodes had a longer `log.lease` than the writer. If the writer failed soon after its election, the standby waited
for the nodes' value. It was shown in the consensus crate, not on a cluster.

**Cause.** A vote grants the node's own duration, because the request has none, and a lease's expiry never decreases.

**Fix.** A vote has its own expiry, which ends when the winner asks for a duration. That is safe because a writer counts only
acknowledged requests for its lease, never votes.

**Cost.** None.

**Test.** `vote_does_not_outlast_the_lease_that_its_winner_asks_for` in the consensus crate.

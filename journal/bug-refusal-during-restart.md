# One follower's refusal failed a read while the other restarted

**Found by** an independent tester (a model) who read the client's code.

**How it showed.** With scripted nodes, a read failed with the first follower's "corrupt" although the second one came back within a second.

**Cause.** A follower without a connection did not count as able to answer.

**Fix.** After a refusal that concerns only the node, it counts for 5 s.

**Cost.** If the other follower is down for longer, the error comes 5 s later.

**Test.** `refusal_waits_for_a_follower_that_restarts` in the storage-client crate.

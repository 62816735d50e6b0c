# The free space of a stopped log node still counted

**Found by.** An independent tester (a model) of the log. It was a lead from reading the code.

**Symptom.** With one node stopped and one nearly full, the writer saw ample space, so its backpressure did not apply.

**Cause.** The quorum's free space used each node's last report, however old.

**Fix.** A report that is a lease older than the quorum's counts as no space.

**Cost.** None.

**Test.** `free_space_of_a_stopped_node_does_not_count` in `log`.

# A blocked holder of the placement's lease stopped all repairs

**Found by** an independent tester (a model) of membership and repair.

**Symptom.** A command that waited for a crashed node, or a storage node that was cut off during a repair, blocked every repair for up to an hour.
Reads of a shard without followers hung.

**Cause.** The lease was renewed through the object store for as long as its holder ran.

**Fix.** The holder marks the lease as released while it is blocked: a command while a node that should stay does not answer, and a storage node while
it reaches no log majority. It keeps working, and only a storage node with a repair takes a released lease. Safety does not depend on the lease.

**Rejected.** Letting a repair take a renewed lease would make healthy storage nodes take it from each other, and restart each other's waits.

**Cost.** A command can now fail because a repair has replaced its change, and must then be repeated.

**Test.** `test_command_that_waits_for_a_lost_node_does_not_block_its_repair`, `test_isolated_holder_of_the_lease_does_not_block_its_own_repair`.

# A blocked holder of the placement's lease stopped all repairs

**Found by** an independent tester (a model) of membership and repair.

**Symptom.** A command that waited for a crashed node, or a storage node that was cut off during a repair, blocked every repair for up to an hour.
Reads of a shard without followers hung.

**Cause.** The lease was renewed through the object store for as long as its holder ran.

**Fix.** The holder stops renewing the lease while it is blocked: a command once the repair of a node that should stay is due, and a storage node
while it reaches no log majority. It keeps working until a storage node takes the lease over. Safety does not depend on the lease.
No move to a new node starts while a follower of either role is absent: it would wait for that follower, and delay its repair.

A later tester (a model) showed that a command counted only nodes that do not answer, so it still blocked the repair of a `degraded` one for up to `--drain-timeout`.
It now also counts a node that has been the only unhealthy follower of its role for four times `repair.delay`. A node that reports no problem to the command, but sends no heartbeats, is still not counted.

**Unexplained.** An earlier form of that test connected to the writer for each update. In 1 of 30 runs, on a machine with a load average above 160, one connection got no answer for 130 s,
starting about 30 s after a storage node and the reader had lost the object store. The repair ran meanwhile, and the writer logged nothing. The test now keeps one connection.

**Rejected.** Letting a repair take a renewed lease would make healthy storage nodes take it from each other, and restart each other's waits.

**Failed attempt.** The first fix marked the lease as released while its holder was blocked. A tester showed that nothing then ended the change of a
command that was interrupted in that state.

**Cost.** A command can now fail because a repair has replaced its change, and must then be repeated.

**Test.** `test_command_that_waits_for_a_lost_node_does_not_block_its_repair`, `test_isolated_holder_of_the_lease_does_not_block_its_own_repair`,
`test_waiting_command_does_not_block_the_repair_of_a_degraded_node`.
`new_node_gets_no_shards_while_a_follower_of_another_role_is_absent` in the reconciler's simulation.

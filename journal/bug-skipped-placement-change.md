# `remove-nodes` succeeded without moving a shard

**Found by** an independent tester (a model) of membership and repair.

**Symptom.** While an automatic change loaded shards, the command printed that the new followers serve, and exited with 0. The node still followed all
of its shards.

**Cause.** After a conflict, a step counts as taken if another process has advanced the same change. The command's first step thus adopted the switch
of the previous change.

**Fix.** The command repeats its steps until the serving nodes are the requested ones. It applies its edit to the newest list, so that it keeps a node
that has just joined.

**Cost.** None.

**Test.** `test_removal_moves_the_shards_after_another_change_has_switched`.

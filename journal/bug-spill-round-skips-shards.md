# A failed spill hid another shard's lost spill file

**Found by** a reviewer (a model) who read the code.

**Symptom.** While one shard could not [spill a layer](layer-spill.md), a later shard of the node with a lost spill file was not loaded again. It could neither read nor publish that layer until the first shard had published its own.

**Cause.** `run_spill_round` returned at the first error.

**Fix.** The round checks every shard for lost files. It still tries no further spill after an error, because a smaller layer's success would clear `is_full`, which stops the writer.

**Ruled out.** Only a successful spill clears `is_full`, so it can outlast an outage. It counts only for a shard that has waited for 10 s at 75% of its memory. From 3 s and 60% on, the round tries to spill that shard, which refreshes the flag.

**Test.** `failed_spill_does_not_hide_the_lost_file_of_a_later_shard` in the storage crate. The bug was not shown on a cluster.

# Two readers with one name overwrote each other's pin

**Found by** an independent tester (a model), as a lead from the code. The test below then reproduced it.

**Symptom.** An open `REPEATABLE READ` transaction failed with `72000` after a second process had started under its reader's name.

**Cause.** A pin is named after its node, and a conflicting write was repeated on the new version.

**Fix.** A holder that finds a pin that it did not write continues under a random name. A new holder keeps the LSN that it replaces for three
renewals, which covers the time until the other one notices. A random name for every process was rejected: each restart would leave an object
behind and delay garbage collection for ten minutes.

**Cost.** After a restart, the old pin lasts for three more renewals. The format is unchanged.

**Tests.** `test_second_reader_with_the_same_name_leaves_a_snapshot_pinned`, and `holders_with_one_name_keep_both_pins` in `lake`.

# The manual said that `finalize-upgrade` names every node of an earlier release

**Found by.** An independent tester (a model) of upgrades.

**Symptom.** With one storage node still on d61702b, the command exited with 0, and that node also started afterwards.

**Cause.** The command compares format versions, as the page on operations says, and both releases write format 3. The page on deployment said "release".

**Fix.** That page and the changelog now say what the command checks. Raising the format only to detect such nodes was rejected: it would end the rollback to a release that can read all data.

**Cost.** An operator has to keep track of the upgraded nodes.

**Test.** None, since the product is unchanged.

# Two runs of one storage simulation differed

**Found by.** A developer (a model), when `runs_are_reproducible` failed once on a busy machine.

**Symptom.** One run read a shard's manifest again, and the other did not.

**Cause.** `load_state_at` reuses the history shard's manifest for a quarter of the manifest window, measured by the real clock.

**Fix.** On a simulation's thread the seed decides whether that manifest has expired. The first fix always expired it, which a reviewer rejected: the simulation would not have covered its reuse.

**Test.** `runs_are_reproducible` in the storage simulation, which showed it only under load.

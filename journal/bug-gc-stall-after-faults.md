# Garbage collection did not resume after a fault run (open)

**Found by.** An independent tester's (a model's) history checker, in one of six runs.

**Symptom.** With five log nodes and 5 s of retention, the GC horizons on all three storage nodes stayed below the LSN
at which 104 faults had ended, until the checker's timeout. The log nodes trimmed, and no other rule was violated.

**Cause.** Unknown. Pins of readers and the threads of garbage collection had both changed shortly before.

**Fix.** None attempted yet.

**Cost.** None yet.

**Test.** None. It was not reproduced.

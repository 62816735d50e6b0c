# TimescaleDB refuses a reader's CREATE TEMP TABLE AS

**Found by.** An independent tester (a model) of readers.

**Symptom.** With TimescaleDB loaded, the statement fails with `25006`.

**Cause.** Not investigated.

**Fix.** Open. No attempt yet.

**Cost.** None.

**Test.** None, because CI does not install TimescaleDB.

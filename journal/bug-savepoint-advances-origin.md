# A rollback to a savepoint advanced its replication origin

**Found by.** An independent tester (a model) of the fix for [refused commits](bug-refused-commit-advances-origin.md).

**Symptom.** The origin's progress covered a change that was rolled back, so a client that resumed there skipped it. Either
`pg_replication_origin_xact_setup()` ran in a subtransaction that aborted, or it ran as its own statement before an aborted
transaction, in a session that then disconnected with a temporary table.

**Cause.** Only a top-level abort discarded the position. The transaction that drops temporary tables at exit committed
whichever position was set.

**Fix.** An aborted subtransaction restores the position from before its first change. A commit at exit records none.

**Rejected.** Discarding the position at a subtransaction's abort also loses that of its parent, whose changes the client would then
apply twice. The same holds for a retry after an abort, if an earlier transaction set the position. So that one still
applies to the client's next commit.

**Cost.** 32 bytes until the transaction ends, for each subtransaction that sets a position.

**Test.** `test_rolled_back_change_does_not_advance_its_origin` in `tests/test_logical_replication.py`.

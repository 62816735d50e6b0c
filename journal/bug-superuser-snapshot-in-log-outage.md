# A superuser's REPEATABLE READ query failed at the start of a log outage

**Found by** an independent tester (a model) of the readers.

**Symptom.** The query failed with `57P03`, although its transaction had a snapshot.

**Cause.** It fell back to the replay LSN only if no writer answered. Until its lease expires, a writer answers with an LSN that replay may not reach without the log.

**Fix.** While replay lags, the statement asks the writer again each second, and falls back once none answers, like a statement that arrives then.
While a writer keeps answering, it still fails after `lakeshared.freshness_timeout`, because it must learn of a loss of `SUPERUSER`.

**Cost.** That timeout can be exceeded by up to 2 s.

**Test.** `test_superuser_keeps_its_snapshot_if_replay_cannot_reach_the_writers_last_answer`.

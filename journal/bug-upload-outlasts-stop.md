# A clean stop outlasted `writer.shutdown_timeout`

**Found by.** A lead from a model's reading of the code.

**Symptom.** With a stalled upload of unlogged data and a timeout of 10 s, the writer still ran after 35 s. It holds the
lease meanwhile, so a standby waits.

**Cause.** The retry policy limited only the start of an attempt, and always repeated a first attempt that timed out. The
read of the registry after the upload had another 30 s.

**Fix.** `RetryPolicy.deadline` cancels an operation, and the stop uses it for all of its requests. A PUT that arrives later
is harmless, because saved files are valid only while the log ends at their LSN.

**Cost.** An upload that would have finished shortly after the timeout is abandoned, and [must be repeated](bug-unlogged-rows-lost-at-stop.md).

**Test.** `test_stalled_upload_ends_at_the_shutdown_timeout` in `tests/test_clean_stop.py`.

**Open.** A standby announces no exit, so its last status counts for 10 s. If the store and all log nodes fail within that time, a stopping writer cannot tell a stopped standby from a partition,
and waits until one of them returns. An independent tester (a model) of stops found it. No row was lost, and it has no test.

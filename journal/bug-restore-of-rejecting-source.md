# A restore omitted the commits of a source that rejected its session

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** The restore warned, exited with 0, and had 1 of 100 acknowledged rows. The source ran 0.1.0 with an unreachable
standby, or had no database `postgres`. Conversely, another cluster at the writer's address prevented a `--to-time` that was
already published.

**Cause.** The standby's timeout replaced the writer's error, only a refused password counted as a running source, and no time
counted as published.

**Fix.** Any error that a server sends, except for an outage, takes precedence and ends the restore, unless the target is known to
be published.

**Cost.** None measured.

**Test.** `test_restore_of_a_source_that_rejects_it_needs_a_published_target` in `tests/test_restore.py`.

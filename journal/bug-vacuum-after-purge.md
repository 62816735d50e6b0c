# After a crash, autovacuum ignored a table of mostly dead rows

**Found by.** An independent tester (a model) of client histories.

**Symptom.** 200,000 dead rows stayed, because a vacuum under an old snapshot had stored `reltuples = 40`.

**Cause.** The estimate of changed rows used `reltuples / relpages`, which counts only live rows.

**Fix.** Each page that is not all-visible counts as at least 50 rows.

**Cost.** A table with wide rows can get one needless `ANALYZE` after a crash.

**Test.** `test_vacuum_finds_dead_rows_that_outnumber_the_live_ones_after_a_crash` in `tests/test_clean_stop.py`.

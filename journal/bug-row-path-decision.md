# The row path did not decide about some errors of join keys

**Found by** an independent tester (a model) of SQL answers.

**Symptom.** A row that the query excludes had a join key such as `value::int` that fails. Pages answered, but scan nodes raised `22P02`, although no row had been returned.

| Shape | Cause | Fix |
|---|---|---|
| The failing key is on the build side, and a later join excludes its row | The mask makes all build columns unknown, so the later join cannot exclude it | Such a plan is among those whose errors the row path decides |
| A `LIMIT` is above the scan | The error arrives in the first row, which was counted as returned | That row is not counted, if the row path may decide |
| An aggregate or a top-N is above the join | The row path had a smaller, streaming scan with the same join, which failed after its first row | The smaller scans of that row path leave such joins to PostgreSQL |

**Open.** An error [after the first row](bug-failing-join-key.md) still fails the query.

**Cost.** More queries that really fail run their row path first, with the join in PostgreSQL. Not measured.

**Test.** `test_a_failing_join_key_raises_no_error_for_a_row_that_pages_exclude` and `test_a_smaller_scan_in_the_row_path_repeats_no_failing_join` in `tests/test_pushdown_masks.py`.

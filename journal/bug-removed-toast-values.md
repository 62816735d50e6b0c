# `CLUSTER` reported a corrupt TOAST value of a deleted row

**Found by.** CI, once, in `test_both_paths_equal_the_model_through_restarts`.

**Symptom.** `CLUSTER` failed with `XX001`, "unexpected chunk number 4 (expected 0)". `VACUUM FULL`, `CREATE INDEX`, `REINDEX` and BRIN summarization failed in the same way,
or with "missing chunk number 0". No visible row was damaged.

**Cause.** PostgreSQL's own bug (its reports 18351 and 19519). These commands read every row that their horizon calls recently dead, but its chunks can be gone:

| Sequence | Error |
|---|---|
| `VACUUM` of the TOAST table ignores a transaction of another database. A later snapshot includes it, so the horizon moves backwards | Missing chunk 0 |
| A subtransaction updates a row and its parent deletes it. The chunks get the parent's older XID, and the horizon lies between the two | Unexpected chunk 4 |
| The oldest snapshot ends during the command, which then prunes the TOAST page that it reads | Unexpected chunk 4 |

The workload's values have seven chunks, and a read prunes only a full page, which holds the first four. Stock PostgreSQL 17.10 gives the same errors for the first two sequences.
CI kept no data, so which sequence occurred there is unknown. The workload's steps, with more TOAST values and no restarts, failed in 10 of 5,343 `CLUSTER`
commands on stock PostgreSQL, in 3 of 1,787 here, and in none of 4,176 after the fix.
Readers and scan nodes read a value at an LSN at which its row is visible, and are not affected.

**Fix.** Patch 0032 fetches such a value once, and tolerates missing chunks only if the row's deletion has committed. Pruning cannot be told from corruption, so an older snapshot still gets the error:

- A rewrite copies the row with its TOAST pointer. `CLUSTER` does not sort a recently dead row whose key reads a TOAST value.
- An index build omits the row if the predicate, or a key of a row that satisfies it, uses that value other than in a test for NULL, and sets `indcheckxmin`.
- BRIN leaves the range unsummarized. It fetches the values of live rows in the same way, since `VACUUM` holds no horizon.

**First attempt.** An independent tester (a model) found that it kept every recently dead row with a TOAST pointer out of the sort, and so in memory (172 MiB instead of 15),
that it omitted rows for `WHERE body IS NOT NULL`, and that `VACUUM` still failed for a row that was deleted during its summarization.

**Rejected.** A different horizon fixes only the first sequence. Dropping the row would turn corruption into a wrong answer.

**Cost.** An index that omits a row is not used by queries until all transactions that are older than its build have ended. A `CLUSTER` that scans this index drops that row.
That includes expressions that need no chunk, such as `octet_length`, for which BRIN summarization now also fetches the value. Unsorted versions of updated rows stay in memory, as in `VACUUM FULL`.

**Test.** `tests/test_removed_toast_values.py`.

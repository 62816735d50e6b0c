# A recheck over `UNION ALL` skipped rows

**Found by.** An independent tester (a model) who followed earlier leads.

**Symptom.** `UPDATE ... FROM (a UNION ALL b)` behind a concurrent update changed 1 of 10 rows. `DELETE`, `MERGE` and `FOR UPDATE` lost rows
too. Stock PostgreSQL 17.10 does the same.

**Cause.** The branches of a flattened `UNION ALL` have no row marks, so a recheck reads all of their rows. At the first one that did not
match, the target's index scan cleared the slot that held the changed row. With an outer join or several matches, the recheck also returned
another source row than the original one.

**Fix.** Patch 0013 keeps the changed row. It does not flatten a `UNION ALL` in `MERGE`, in a locking `SELECT`, or below an outer join of
`UPDATE` or `DELETE`, so its row mark applies. Elsewhere in those two, any matching source row is valid.

**Cost.** In those positions a join cannot use an index of the union's branches. Not measured.

**Test.** `test_a_recheck_joins_the_right_row_of_a_union` in `tests/test_rechecks.py`.

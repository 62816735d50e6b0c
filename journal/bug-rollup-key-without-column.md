# An expression missed the NULL of a key without a column

**Found by.** An independent tester (a model) of SQL.

**Symptom.** With `GROUP BY ROLLUP (r.name)` of an outer row, or of `current_user`, `COALESCE(key, 'total')` returned the key in the total
row. Stock PostgreSQL is right.

**Cause.** Patch 0008 took each key without a column of its own query level for a constant, and evaluated it again above the grouping.

**Fix.** Only an immutable expression of literals is a constant. Outer references, parameters and stable expressions are read from the
grouping.

**Cost.** None.

**Test.** `test_an_expression_sees_the_null_of_a_key_without_a_column` in `tests/test_grouping_sets.py`.

# Comparisons of `timestamp` with `timestamptz` repeated or missed rows

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** With times in the hour that daylight saving time skips, a correlated aggregate repeated its outer row, and `< ANY` returned 119
rows instead of 149.

**Cause.** The conversion to `timestamptz` maps a skipped time, or a skipped date, to a later one. The rewrites grouped by the unconverted
value, or took its extremes. PostgreSQL's own proofs of uniqueness made the same assumption.

**Fix.** Such an operand is no group key, so the subquery is grouped by the outer values instead, and it is not reduced to extremes. Patch
0014 proves no uniqueness from such an equality. A tester (a model) then showed that equivalence classes derived or dropped conditions
through it, so it joins none. It stays merge-joinable, since a full join needs that. PostgreSQL's index scans, merge joins and partition
pruning still assume a monotonic conversion, which `test_an_index_scan_finds_two_equal_times` shows as an expected failure.

**Failed attempt.** Keeping `timestamptz_column = constant` out of the classes too lost the order of an index on that column: a tester (a model) measured
124 ms instead of 0.05 ms for `ORDER BY id LIMIT 1`. A local constant now joins the class as a cast.

**Cost.** Those subqueries have one more join, or test all rows. A constant does not propagate through an equality with a local column. If a `date` constant
beyond the range of `timestamptz` propagates, its cast fails. A local column that equals a `timestamptz` constant is no redundant sort key, since
it can have two values: a tester (a model) measured 170 to 280 ms instead of 0.2 ms for `ORDER BY id LIMIT 1` on pages.

**Test.** The tests of skipped times in `tests/test_planner_assumptions.py`.

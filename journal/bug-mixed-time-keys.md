# Comparisons of `timestamp` with `timestamptz` repeated or missed rows

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** With times in the hour that daylight saving time skips, a correlated aggregate repeated its outer row, and `< ANY` returned 119
rows instead of 149.

**Cause.** The conversion to `timestamptz` maps a skipped time, or a skipped date, to a later one. The rewrites grouped by the unconverted
value, or took its extremes. PostgreSQL's own proofs of uniqueness made the same assumption.

**Fix.** Such an operand is no group key, so the subquery is grouped by the outer values instead, and it is not reduced to extremes. Patch
0014 proves no uniqueness from such an equality. A tester (a model) then showed that equivalence classes derived or dropped conditions
through it, so it joins none. It stays merge-joinable, since a full join needs that.

PostgreSQL's searches also assumed a monotonic conversion: index scans and partition pruning missed rows, and merge joins failed with `XX000`. A comparison is out of order only
for the instants to which skipped times convert, so each search tests its values at run time, and changes only for those. A B-tree or BRIN scan then uses wider keys and rechecks its
rows, and pruning keeps all partitions. An index of `timestamptz` converts its local keys first, since a B-tree sorts them and drops redundant ones. A merge join sorts by the converted value, which is
NULL beyond the range of `timestamptz`. A constant that propagates is converted in the same way, since its plain cast had raised `22008`.

**Rejected.** Casting the column in every such comparison would make `local_column > now()` read the whole table.

**Failed attempt.** Keeping `timestamptz_column = constant` out of the classes too lost the order of an index on that column: a tester (a model) measured
124 ms instead of 0.05 ms for `ORDER BY id LIMIT 1`. A local constant now joins the class as a cast.

**Cost.** Those subqueries have one more join, or test all rows. A constant does not propagate through an equality with a local column. A merge join cannot
use the order of an index on its local column. A local column that equals a `timestamptz` constant is no redundant sort key, since
it can have two values: a tester (a model) measured 170 to 280 ms instead of 0.2 ms for `ORDER BY id LIMIT 1` on pages. That also holds for a `date`,
since a cached plan can run in a zone that skips one. A cast of the constant to the column's type keeps the order.

**Test.** `tests/test_skipped_times.py`, and the tests of skipped times in `tests/test_planner_assumptions.py`.

# Plans on pages relied on a constraint that was newer than the snapshot

**Found by.** An independent tester (a model) who followed earlier leads.

**Symptom.** After `ADD PRIMARY KEY USING INDEX`, an older snapshot on the writer merged three groups into one. It also removed a left join
with two matches, folded `IS NULL` to false, and excluded an inheritance child by a newer `CHECK`. Stock PostgreSQL does the same.

**Cause.** The planner reads the newest catalogs, but a constraint is validated only against the rows that are current.

**Fix.** Patch 0015 ignores a primary key, a unique index or `NOT NULL` whose catalog row the snapshot does not see, and marks the plan as
transient. In `REPEATABLE READ` it also ignores the transaction's own, unless that created the table. It tests a `CHECK` only above `READ
COMMITTED`, since that searches a catalog.

**Cost.** One system cache lookup for each unique index and `NOT NULL` column during planning. Not measured.

**Test.** The two tests of an older snapshot in `tests/test_planner_assumptions.py`.

# Scans assumed that a unique index holds in the snapshot

**Found by.** An independent tester (a model) of statements that write.

**Symptom.** After a `REPEATABLE READ` transaction inserted a key that another one had deleted, `DISTINCT` lost a row and subqueries
repeated rows. A rule's actions did the same in `READ COMMITTED`.

**Cause.** The index checks the newest rows, but the snapshot sees the deleted row and the inserted one. Plans drop group keys and join by a
key that they take to be unique.

**Fix.** In `REPEATABLE READ` and `SERIALIZABLE`, the index's own check notices that the snapshot sees the removed row (patch 0016). It fetches
that row without a predicate lock. The transaction then discards its cached plans, and plans without constraints. A SQL function, which plans all of its
statements before it runs the first, plans each again. A portal has only the plans of a rule's actions and cannot do so, and in `READ COMMITTED` nothing notices the row.
So every query of a rewrite but the first is planned as if unique indexes were deferrable. For the functions that it calls in `READ COMMITTED`, a join or an aggregation first searches the table's unique
indexes of plain columns for each key that may have been written after its snapshot. A second visible row selects the row path.

The first attempt used that search in both levels. A tester (a model) showed that the row path relies on the same index, as stock PostgreSQL
does, and that the search ran index expressions as the reading role. The second covered only the top-level statements of `REPEATABLE READ`. A tester (a model) of the third showed that parallel workers
planned the queries of functions with the key, so such a transaction now starts no workers.

**Open.** In `READ COMMITTED`, a `STABLE` function that a later action of a rule calls shares that snapshot, and its plans on pages rely on the index. Noticing the row
in that level would discard all cached plans after each concurrent update that is not HOT. Noticing it only during a rule is not enough,
since a HOT update of a newer row version adds the second row without any index check. `test_a_stable_function_in_a_rule_can_see_two_rows_with_one_key[join]` is an expected failure.

**Cost.** In the two higher levels, a second fetch of each removed row that a unique check meets, and a copy of each query of a SQL function. The later
actions of a rule keep unused joins and group keys. In `READ COMMITTED`, an index search for each
such key and scan. Not measured.

**Test.** The tests of keys that a transaction writes, in `tests/test_planner_assumptions.py`.

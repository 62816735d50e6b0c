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

In `READ COMMITTED`, a `STABLE` function that a later action calls shares the rule's snapshot, and its plans on pages still relied on the index. Now the start of such an action
marks its snapshot, also for parallel workers. Under a marked snapshot the planner treats unique indexes as deferrable, and cached plans and those of SQL functions are made again. The new plans
are transient. A `VOLATILE` function or a trigger that takes its own snapshot keeps its cached plans.

**Rejected.** Noticing the removed row in `READ COMMITTED` would discard all cached plans after each concurrent update that is not HOT. Noticing it only during a rule is not enough,
since a HOT update of a newer row version adds the second row without any index check.

**Cost.** In the two higher levels, a second fetch of each removed row that a unique check meets, and a copy of each query of a SQL function. The later
actions of a rule, their `STABLE` functions and their SQL functions keep unused joins and group keys. A query of such a `STABLE` function is planned again in each transaction. In `READ COMMITTED`, an index search for each
such key and scan. Not measured.

**Test.** The tests of keys that a transaction writes, in `tests/test_planner_assumptions.py`.

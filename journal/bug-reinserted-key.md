# Scans assumed that a unique index holds in the snapshot

**Found by.** An independent tester (a model) of statements that write.

**Symptom.** After a `REPEATABLE READ` transaction inserted a key that another one had deleted, `DISTINCT` lost a row and subqueries
repeated rows. A rule's actions did the same in `READ COMMITTED`.

**Cause.** The index checks the newest rows, but the snapshot sees the deleted row and the inserted one. Plans drop group keys and join by a
key that they take to be unique.

**Fix.** In `REPEATABLE READ`, the index's own check notices that the snapshot sees the removed row (patch 0016). The transaction then
discards its cached plans, and plans without constraints. In `READ COMMITTED`, a join or an aggregation first searches the table's unique
indexes of plain columns for each key that may have been written after its snapshot. A second visible row selects the row path.

The first attempt used that search in both levels. A tester (a model) showed that the row path relies on the same index, as stock PostgreSQL
does, and that the search ran index expressions as the reading role. Plans on pages still rely on the index in `SERIALIZABLE`, in a
rule's actions, and in the later statements of a SQL function, which PostgreSQL plans before it runs the first.

**Cost.** In `REPEATABLE READ`, a second fetch of each removed row that a unique check meets. In `READ COMMITTED`, an index search for each
such key and scan. Not measured.

**Test.** The tests of keys that a transaction writes, in `tests/test_planner_assumptions.py`.

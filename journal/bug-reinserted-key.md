# Scans assumed that a unique index holds in the snapshot

**Found by.** An independent tester (a model) of statements that write.

**Symptom.** After a `REPEATABLE READ` transaction inserted a key that another one had deleted, `DISTINCT` lost a row and subqueries
repeated rows. A rule's actions did the same in `READ COMMITTED`.

**Cause.** The index checks the newest rows, but the snapshot sees the deleted row and the inserted one. Plans drop group keys and join by a
key that they take to be unique.

**Fix.** If the transaction may have written a table after it took the snapshot, a join or an aggregation first searches the table's unique
indexes for each written key. A second visible row selects the row path. Selecting it after every such write was rejected, since that would
end own-write scans in `REPEATABLE READ`.

**Cost.** One index search for each written row and unique index, in each such scan. Not measured.

**Test.** `test_a_snapshot_can_see_a_deleted_key_and_its_own_insert` and `test_the_actions_of_a_rule_can_see_two_rows_with_one_key` in
`tests/test_planner_assumptions.py`.

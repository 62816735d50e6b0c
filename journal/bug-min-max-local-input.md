# `max` of a constant failed with a local input

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** `max('Y')`, or `max` of a column that `WHERE` fixes, failed with "plan should not reference subplan's variable" if the scan read a temporary table.

**Cause.** PostgreSQL plans such an aggregate as a query level of its own, and puts a `Limit` above the node that has the level's InitPlans. It never has any there itself.

**Fix.** Local inputs and adopted InitPlans of such a level belong to its parent.

**Cost.** None.

**Test.** `test_the_extreme_of_a_constant_reads_a_local_input`.

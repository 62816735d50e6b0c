# A bound write ran its old plan on newer rows

**Found by** an independent tester (a model) of the readers.

**Symptom.** After Bind of `INSERT INTO temporary SELECT ...`, DDL on the writer and another statement, Execute missed the rows of a new
partition, or ignored a new policy.

**Cause.** Such a portal takes its snapshot at Execute. PostgreSQL relies on the locks from Bind, and the reader checked only portals with a snapshot.

**Fix.** A hook records the LSN of the plan. Execute fails with `40001` if one of its relations was invalidated between that LSN and the view.
The catalogs are not compared, because nothing keeps the history of that LSN.

**Sibling.** The first fix missed `DECLARE` and `CREATE TABLE AS`, whose query is analyzed at Bind. A tester (a model) got a `float4` as an
integer (`test_bound_utility_command_fails_on_a_changed_column_type`).

**Cost.** `VACUUM` or `ANALYZE` in that interval can cause the error too.

**Test.** `test_bound_write_fails_only_if_a_table_of_its_plan_changed`.

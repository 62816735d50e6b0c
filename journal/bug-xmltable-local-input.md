# A join with `XMLTABLE` failed during planning

**Found by.** An independent tester (a model) of analytic SQL.

**Symptom.** A join of a large table with `XMLTABLE` failed with `XX000 unrecognized node type: 4`.

**Cause.** To learn whether a local input can raise an error, the planner translated each node of its range table entry. A table function is no expression.

**Fix.** A table function counts as able to fail. The entry's other nodes are lists, samples and queries, which were already handled.

**Cost.** None.

**Test.** `test_a_table_function_can_be_a_local_input`.

# A valid query failed with the message `0`

**Found by** an independent tester (a model) of the planner and the engine.

**How it showed.** A streaming join had `coalesce(column, f())` in a table's filter and in a join condition. It failed with `XX000` after its first rows.

**Cause.** A probe tells whether any row reaches a call of user code. It covered only the first occurrence, and its result was applied to all.

**Fix.** Each occurrence is probed before the constant counts as unreached. A second tester found two faults in that. A call that lacked
another constant hid an occurrence, so each evaluation now discards the earlier probes' results. And a probe of a many-to-many join ignored the query's
`LIMIT`, also with one occurrence. Such a query now reads pages.

**Cost.** One more probe for each further occurrence of an unreached constant, as for different constants. Not measured.

**Test.** `test_function_is_evaluated_if_only_its_second_call_is_reached` and the next test in `tests/test_pushdown_operators.py`.

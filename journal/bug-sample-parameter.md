# A `TABLESAMPLE` read an unset parameter

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** A correlated subquery whose sampling percentage came from the outer row counted 0, or crashed the writer.

**Cause.** The search for a local input's parameters listed the fields of a range table entry by hand, and omitted the sample. The subquery
became a join, so nothing set the parameter.

**Fix.** The search uses PostgreSQL's own walker. A review of the other searches found two more gaps, both closed: those of a joined local
input omitted its equalities and its outputs, and those of a query level omitted the select lists of a flattened `UNION ALL`.

**Cost.** Such a subquery runs for each outer row. No query of the analyst mix or the lending sets left the scan nodes.

**Test.** `test_a_sample_can_depend_on_the_outer_row` and `test_the_select_list_of_a_flattened_union_is_searched` in
`tests/test_pushdown_subqueries.py`.

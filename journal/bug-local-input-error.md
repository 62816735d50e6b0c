# A local input failed for a row that no lookup reads

**Found by.** A caveat in the manual, with a test that was an expected failure.

**Symptom.** A join with a temporary table divided by zero in that table's filter. PostgreSQL's own plan looked up one other row by its index, and succeeded.

**Cause.** PostgreSQL computes all rows of a local input before the scan.

**Fix.** If PostgreSQL could look up rows of the table, scan nodes get its rows without the conditions that can fail, and evaluate those with [masks](scan-order-and-errors.md). That needs conditions that
scan nodes support, no policy or barrier view, and a table without children or TOAST data of at most 32 MiB, whose rows are within `lakeshared.max_local_input_rows`.

Otherwise a join gets no columnar path if the row path looks up the input's rows for fewer outer rows than the table has. The other input can still be a columnar scan.

**Regression.** An independent tester (a model) showed that a subquery's select list below an outer join, which the local plan computes, lost the guard of a moved condition. Such a table keeps its
conditions (`test_the_filter_of_a_local_input_guards_its_select_list`).

**Open.** In that other case, with more outer rows, in `require` mode, and after a switch of plans, the input is still computed whole, as for PostgreSQL's hash join. Refusing those joins too
would send the large table through PostgreSQL. Catching the error needs a subtransaction around a running subplan, whose state is undefined after an abort.

**Cost.** Such a table is read sequentially, and more of its rows and columns are sent. In the other case, the join runs in PostgreSQL. Not measured.

**Test.** `test_row_of_a_local_input_that_the_join_excludes_raises_no_error`, `test_scan_nodes_evaluate_the_filter_of_a_local_input_that_can_fail`, and
`test_row_of_a_local_input_that_many_lookups_skip_raises_no_error`, whose last case is an expected failure.

# A local input failed for a row that no lookup reads

**Found by.** A caveat in the manual, with a test that was an expected failure.

**Symptom.** A join with a temporary table divided by zero in that table's filter. PostgreSQL's own plan looked up one other row by its index, and succeeded.

**Cause.** PostgreSQL computes all rows of a local input before the scan.

**Fix.** A join gets no columnar path if a local input can fail, and the row path looks up its rows for fewer outer rows than the table has. The other input can still be a columnar scan.

**Open.** With more outer rows, in `require` mode, and after a switch of plans, the input is still computed whole, as for PostgreSQL's hash join. Refusing those joins too
would send the large table through PostgreSQL. Catching the error needs a subtransaction around a running subplan, whose state is undefined after an abort.

**Cost.** Such a join runs in PostgreSQL. Not measured.

**Test.** `test_row_of_a_local_input_that_the_join_excludes_raises_no_error`. `test_row_of_a_local_input_that_many_lookups_skip_raises_no_error` is an expected failure.

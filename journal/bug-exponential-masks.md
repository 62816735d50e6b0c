# The masks of nested subqueries were exponential

**Found by.** An independent tester (a model) of read-only SQL.

**Symptom.** After one row failed, ten nested `NOT EXISTS` over 60 rows took 1.1 GiB in the backend, and ignored `statement_timeout`.

**Cause.** A masked existence test has three copies of its build input. Only full joins had a limit on their nesting.

**Fix.** Each masked join is compared with its original's size. Beyond a limit, the row path decides. That replaces the limit for full joins. A linear plan
would need references between operators, which the protocol lacks.

**Cost.** Such a query fails if PostgreSQL's own plan evaluates the failing row, as it does in the tester's case.

**Test.** `test_nested_masks_that_are_too_large_take_the_row_path`.

# A `COMMIT` failed in a page read after `postgres_fdw` had committed

**Found by.** A lead from a model's reading of the code.

**Symptom.** A transaction altered a table and wrote to a foreign one. During a storage outage its `COMMIT` waited, and
after a cancellation the foreign row was committed alone.

**Cause.** The table's descriptor was built in a pre-commit callback, which can read catalog pages. PostgreSQL runs the
callbacks of later libraries first.

**Fix.** `check_commit` logs the descriptors, before any callback. PostgreSQL's own late failures, such as a serialization
failure, still follow the foreign commit, because `postgres_fdw` has no two-phase commit.

**Cost.** None.

**Test.** `test_commit_that_cannot_describe_a_table_rolls_back_its_foreign_writes` in `tests/test_commit_outcome.py`.

# An application's SQLSTATE became `XX000` in a columnar plan

**Found by** an independent tester (a model) of the hooks.

**How it showed.** A stable function in a condition on a partition key raised `PT401`. The client got `XX000`, without the table name.

**Cause.** Initializing the row path prunes partitions, which runs user code. That call was inside pgrx's error guard, which rebuilds
an error and knows only PostgreSQL's own codes.

**Fix.** `ExecInitNode` is called outside the guard, like the other functions that run user code. It costs nothing.

**Test.** `test_an_error_in_partition_pruning_keeps_its_fields` in `tests/test_pushdown_equivalence.py`.

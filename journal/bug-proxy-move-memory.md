# Each move leaked 8 kB in the backend

**Found by.** An independent tester (a model) of the [new moves](bug-proxy-moved-state.md), before their release.

**Symptom.** Two clients alternated `SELECT 1` on one server connection. After 10,000 moves, the backend's `TopMemoryContext` had grown from 0.2 to 84 MB.

**Cause.** `import_session` read the state back after `CommitTransactionCommand`, which switches to `TopMemoryContext`. Each `get_guc_variables` allocated an array there.

**Fix.** `run_transaction` returns to its caller's context, which PostgreSQL resets after each message, so no later allocation of a move can leak. `list_settings` also frees the array.

**Test.** `test_proxy_moves.py::test_moves_to_a_reused_connection_leak_no_memory` sums all memory contexts around 1,000 moves with settings and statements.

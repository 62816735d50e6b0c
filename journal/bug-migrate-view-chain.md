# `migrate` stored the result of an error handler in a materialized view

**Found by.** A review (by a model) of the fix for [views that read each other through functions](bug-migrate-obstacles.md).

**Symptom.** Each view of a chain read the next one through a function with `EXCEPTION WHEN OTHERS`. The cut-over succeeded, and the first views had the handler's value.

**Cause.** No catalog has these dependencies. The order came from failed refreshes, and a handler hides the failure. One more pass corrected only one level.

**Fix.** Views that can call a function are refreshed in passes, with a checksum before and after, until a pass changes nothing. That includes calls in row policies, and
built-in functions that run a query. A view with `random()` always changes, but a chain has no more levels than views have changed, which bounds the passes.

Detecting the read of an empty view in the server would need only one pass, but would miss a function that tests `pg_matviews.ispopulated`. `pg_locks` does not show the read either: the handler's
rollback releases the lock.

**Cost.** Each pass reads such a view twice more. If one uses `now()`, there are three refreshes instead of two, and each further view with a volatile result can add one. The passes share a transaction,
so the replaced rows stay until it ends. Not measured. A view that reads itself has no defined result, and gets that of the last pass.

**Test.** `test_chain_of_views_that_catch_errors_has_no_result_of_a_handler` in `tests/test_migrate_schemas.py`.

# `migrate` stored the result of an error handler in a materialized view

**Found by.** A review (by a model) of the fix for [views that read each other through functions](bug-migrate-obstacles.md).

**Symptom.** Each view of a chain read the next one through a function with `EXCEPTION WHEN OTHERS`. The cut-over succeeded, and the first views had the handler's value.

**Cause.** No catalog has these dependencies. The order came from failed refreshes, and a handler hides the failure. One more pass corrected only one level.

**Fix.** Once all views have rows, each one that can call a function is refreshed again, and the command asks the server which views that transaction has read. A view is repeated whenever one of those
is refreshed after it. That includes calls in row policies, and built-in functions that run a query. The answer comes from the transaction's scan and block counters, which outlast a handler's rollback.

The first fix refreshed these views in passes until their checksums stopped changing, with one pass allowed for each changed view. An independent tester (a model) showed that N views with
`gen_random_uuid()` then took N passes: 95 s instead of 12 for 60 views. Detecting only the read of an empty view would miss a function that tests `pg_matviews.ispopulated`.

**Cost.** The repeated refreshes have one session each, and no parallel workers. A view of a chain can be refreshed once for each level below it. Views that read each other in a cycle have no defined result.

**Test.** `test_chain_of_views_that_catch_errors_has_no_result_of_a_handler` and `test_volatile_views_that_read_no_other_are_refreshed_twice` in `tests/test_migrate_schemas.py`.

## False cycles

An independent tester (a model) of that fix showed that it counted a lock as a read. The parser locks every view of a statement, also in a branch of `CASE` that never runs, so views that share
a lookup function formed a cycle: 22 views took 506 refreshes instead of 44. With an error handler and a volatile input, the last pass left a reader stale.

The locks were meant for columnar scans, but those have a scan counter too. Scans by TID and with `TABLESAMPLE` have none, so the block counter is read as well. In an empty view they leave only a lock,
which therefore still counts there. A refresh that leaves a view empty repeats no other view, so empty views form no cycle.

A new tester (a model) showed that a function's own `max_parallel_workers_per_gather` let a worker read a view without a trace in the counters. A function can override `max_parallel_workers = 0` too,
and counting locks in a database with such a function brought the false cycles back. The refresh now sets `lakeshared.forbid_parallel_plans`, with which a planner hook allows no parallel plan.
The tests are `test_view_is_refreshed_after_an_input_that_a_worker_can_read` and `test_function_that_sets_max_parallel_workers_causes_no_false_cycle`.

A view that failed for a handler's result, as by dividing by it, made the cut-over fail. A failed refresh is now repeated for as long as others succeed, in the second phase too.
So a view that always fails is reported later: after the other views that call a function are stable.

**Test.** `test_view_is_refreshed_after_its_input_if_their_function_names_both`, `test_view_is_refreshed_after_its_input_whatever_the_scan_is` and `test_view_that_fails_for_the_result_of_a_handler_is_refreshed_again`.

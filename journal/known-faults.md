# Faults of similar systems, and the tests for them

## Problem

Other systems that add columnar scans or separate storage to PostgreSQL have had wrong answers and lost
data in recurring ways. We checked 48 such reports against our tests. A name without a directory is in
`tests/`, without its `test_` prefix.

Four had no direct test, and are marked as new. The new tests found no fault. Pushing down collations
would have introduced one, which [collations.md](collations.md) describes.

## Answers from columns

"Known errors" is `known_errors_of_other_engines_do_not_occur` in `pushdown.py`. `differential.py` also
generates most of these kinds.

| Fault | Test |
|---|---|
| A prepared average loses its value | `pushdown.py`: `a_prepared_average_keeps_its_value` |
| `numeric` becomes a float: without a precision, in a quotient, or in an average of 19 digits (3 reports) | Known errors |
| A float fails a comparison with a decimal constant | Known errors |
| Rows from before `ADD COLUMN` lose the default, or later rows get it after a type change (2) | Known errors |
| A write after `DROP COLUMN` fails; a widened column is read in its old width (2) | Known errors |
| A comparison of timestamp types keeps an earlier session time zone | New, `expressions.py`: `a_cached_plan_follows_the_time_zone` |
| Text ignores its collation | `expressions.py`: `text_is_ordered_and_converted_in_its_collation` |
| `LIKE` mishandles escapes | Known errors |
| A scan bypasses row security | `pushdown_access.py`: `only_permitted_rows_are_read` |
| An enum column cannot be read | Known errors |
| A scan misses a bulk insert that just committed | Known errors; `ledger.py`: `scans_are_fresh_and_reconcile_under_load` |
| A lock timeout on one table stops all others | `pushdown.py`: `a_lock_timeout_on_one_table_does_not_stop_scans` |
| An infinite timestamp or `numeric` overflows, is rejected or gives NULL (3) | Known errors |
| NULL becomes the type's default | Known errors |
| A partitioned table that starts empty delivers no rows | New, `expressions.py`: `a_cached_plan_reads_a_new_partition` |
| An update of another column erases a TOAST value | `pushdown.py`: `toasted_values_are_returned_and_filtered` |
| `smallint` arithmetic or a sum of decimal products wraps around (2) | Known errors |

## Storage

| Fault | Test |
|---|---|
| A failed flush advances the durable position | `crates/roles/log`: `full_disk_is_retried_and_other_failures_are_final`; `crates/roles/storage`: `crash_or_pause_at_each_write_loses_nothing` |
| A late delete removes a newer object; a manifest names a file that a merge deleted (2) | `crates/roles/storage`: `random_faults_lose_nothing`, with delayed requests |
| A node with an empty log causes a truncation | `crates/roles/log`: `commits_survive_a_restart_of_all_nodes_with_one_empty_and_one_old_disk` |
| A delayed election message truncates valid WAL | `crates/core/consensus`: `simulated_faults_violate_no_invariant` |
| An interrupted truncation leaves stale WAL | `crates/roles/log`: `recovery_drops_entries_that_the_history_assigns_to_another_term`, `frames_after_a_torn_one_do_not_return` |
| A WAL switch stalls uploads | `storage_edge_cases.py`: `restart_with_the_log_ending_at_a_segment_boundary` |
| A cancelled commit is visible without a majority | `writer_failover.py`: `unacknowledged_commit_ignores_cancel_and_termination_and_stays_invisible` |
| Eviction loses a combo command ID, a speculative token or the all-visible flag (3) | `pages.py`: `command_ids_survive_eviction`, `speculative_insertion_keeps_its_token`, `all_visible_flag_survives_eviction` |
| A row lock leaves the all-frozen bit set | `pages.py`: `row_lock_clears_all_frozen_bit_in_storage` |
| Truncation removes too much of a map fork, or clears bits that remain (2) | `pages.py`: `truncated_relation_regrows_without_old_pages_or_visibility_bits`; `storage_edge_cases.py`: `truncation_keeps_the_visibility_bits_of_remaining_pages` |
| XID and multixact counters mishandle 2^31 or 2^32 (2) | `wraparound.py`: `counters_pass_the_boundary` |
| CLOG truncation stops ingest on a shard | `wraparound.py`: `table_of_a_crashed_transaction_is_imaged_after_clog_truncation` |
| Init forks are missing after a restart | `pages.py`: `unlogged_relations_are_empty_and_usable_after_restart` |
| A stale prefetched page is used | `pages.py`: `stale_prefetch_is_not_used` |
| A failed cache read returns garbage | `storage_edge_cases.py`: `cache_files_are_deleted_under_running_nodes`; `storage_nodes.py`: `corrupt_cache_files_are_never_served` |
| GiST's fake LSNs are used for reads | `pages.py`: `every_index_type_with_tiny_caches` |
| A new replica takes running transactions for aborted | `readers_faults.py`: `readers_are_added_under_load_amid_open_transactions` |
| A replica reloads an evicted page from before the end of a replayed record | New, `readers_eviction.py` |
| Garbage collection passes a replica while a log node is lost | New, `readers_eviction.py`; `readers_faults.py`: `long_queries_outlast_retention_and_hold_nothing_back_on_the_writer` |

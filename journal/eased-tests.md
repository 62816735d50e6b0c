# Tests that were eased without a product change

A model's review of the history found three such commits. Each change was reverted and run on the current build, or
checked by reading where the table says so. The original failures' logs no longer exist.

| Commit | Change | Finding | Now |
|---|---|---|---|
| 812a59a | `test_log_node_is_replaced_under_load` waited for the new node | It hid a product bug: `local start` returned before the node listened, so `set-log-members` failed in scripts. The command has waited since f587a07 | The test's wait is removed |
| 7cbf4f9 | `test_restore_to_an_lsn_under_load` read pages on a reader instead of the writer | No bug found: the writer's pages were right in 5 of 5 runs | It checks both |
| 7cbf4f9 | A restore to a time no longer had to reach `lsn_at(time)` | The old assertion was wrong. That LSN ends at the next commit, and includes later changes that need none. So it required [a bug](bug-restore-to-time.md) | The LSN must be above the last earlier write, and at most `lsn_at(time)` |
| 7cbf4f9 | The import test ran without store latency | No bug found: 5 of 5 runs pass with the default latency | Restored |
| 7cbf4f9 | The Iceberg tests got a retention of 1 h instead of 1 s, and no autovacuum | No bug found. With 1 s, 28 of 30 tests passed in one run; the others use `--lsn`, and were correctly refused as outside retention. By reading: autovacuum causes new images, and so changes the exact counts of reused rows | Kept. `test_images_outlive_their_table_until_the_snapshot_expires` runs with 2 s |
| 7cbf4f9 | `test_long_scans.py` flushed once more after its writes | By reading: the old test was wrong. It expects every image to be replaced, but only a flush guarantees that, and its last one could precede the writes | Kept; no assertion changed |
| 7cbf4f9 | `test_restore_after_every_node_is_lost` ran its `UPDATE` once before the fault | By reading: the old test was wrong. It assumed that the writer had cached every page, and a read without both followers of a shard has to wait | Kept; no assertion changed |
| 1b296fb | The OID test started 120 OIDs before wraparound instead of 40 | The old test was wrong. With 40, the import succeeds and wraps the counter, so the counter has passed the tables' numbers before they are dropped. Only the assertion that those are reused fails | Kept; no assertion changed |

## Set-ups changed to remove races

A later review (by a model) looked for interleavings that fail a test although the product is right. These changes touch a set-up; no limit was raised.

| Test | Interleaving | Change |
|---|---|---|
| `test_page_reads_of_compressed_values_take_bounded_memory` | The sample raced with a background hydration: 105 MiB before it, up to 334 MiB after it, with a limit of 350 | No disk cache: about 100 MiB, and 742 and 838 MiB on 0.1.0 |
| `test_page_reads_of_a_table_with_a_large_default_take_bounded_memory` | The same: 307 to 774 MiB, with a limit of 750 | No disk cache: 109 to 239 MiB, and 992 MiB in one run on 0.1.0. The limit is 600 |
| `test_corrupt_image_is_reported_by_name_on_both_paths` | By reading: a failed upload that is stored up to 3 s later repairs the image | No upload faults until the image exists |
| `test_heap_pages_are_rebuilt_from_parquet_alone` | By reading: such an upload recreates a deleted log file, which only the next owner deletes | A retention of 2 s instead of 1 s |
| `test_unlogged_relations_survive_a_switchover_and_a_clean_stop` | The standby takes the lease of 1 s while the table is filled | The standby starts after that |
| `test_verify_finds_columns_that_differ_from_pages` | It failed once, while it removed a stopped scan node's directory and that node's function server removed its lock file | Stopping a deployed node waits for its child processes |
| `test_interrupted_database_is_dropped` | The copy commits before the signal | Backpressure holds the copy |
| `test_saved_files_are_not_used_after_a_later_crash` | It failed once without the checksum error. At a higher fault rate, an upload that is stored late repaired the object | No upload faults during the stop |

The first two tests also run with a disk cache, which showed [a bug of hydration](bug-hydration-memory.md).

## Two limits that were restored

| Test | Had been eased | Now |
|---|---|---|
| `test_history_five_log_nodes.py` | With archives, `retention` rose from 3 to 10 s, and the test deleted the pins of killed commands | 3 s, with a manifest window of 2 s. The pins expire by `storage.command_pin_lifetime`, which is 5 s during the faults. In one run, 18 of 22 snapshots and 10 of 11 backups succeeded, and none failed for an expired pin |
| `test_main_job.py` | A client of the killed writer could fail at any later time, because the checker is idle for 2 s between checks | The checker polls its idle connection, and each error must again come within 1 s of the failover |

# The promises of the newer features, under faults

## Problem

The [history checker](history-checker.md) predates half of the manual. A model that wrote none of the product listed the manual's promises, and
looked up what checks each one. *New* marks what no run under random faults had covered.

| Source | Promise | Rules, under random faults | Tests in `tests/`, with chosen faults |
|---|---|---|---|
| P1 | An acknowledged commit survives | `durability`, `provenance`, `majority`, `account_versions` | `test_recovery.py`, `test_log_nodes.py` |
| P2 | A later read sees it | `freshness`, `lsn_freshness` | `test_ledger.py`, `test_readers.py` |
| P3, P4 | One snapshot at one LSN, on each path | `snapshot_order`, `commit_order`, `repeatable_reads`, `snapshot_contents`, `path_agreement` | `test_commit_order.py`, `test_differential.py` |
| P5, P6 | One writer; refusal without a majority | `single_writer`, `lease`, `refusal` | `test_writer_failover.py`, `test_log_outages.py` |
| P7 | The bucket alone has the data | `final_states`, `manifest_order` | `test_parquet_images.py` |
| P8 | `as_of` is exact within retention, and an error outside | `as_of`, with those of P3 | `test_readers_as_of.py`, `test_archives.py` |
| P9 | Scans are fast, and do not slow commits | None | None; benchmarks measure it |
| Commits | Any error but `08007` or a lost connection means no commit | `provenance` | `test_commit_outcome.py`, which alone checks `pg_xact_status` |
| Compatibility | Prepared transactions, sequences, slots and DDL survive | `prepared_transactions`, `sequences`, `slots`, `slot_order`, `schema_changes` | `test_replication_slots.py` |
| Stripes, tiers | Eviction, rebasing, pruning and damaged files change no result | `snapshot_contents`, with 1 MiB of table memory | `test_scan_stripes.py`, `test_scan_tiers.py` |
| Row streams | A cursor returns each row once, or fails | *New:* `snapshot_contents` | `test_scan_memory.py` |
| Pushdown | Outer joins, subqueries and windows are exact | *New:* `snapshot_contents` | `test_differential.py` |
| Aggregate cache | It equals a scan, also for an older snapshot | `snapshot_contents`; half of the reads use it | `test_aggregate_cache.py` |
| Own writes | A scan sees them, with savepoints | *New:* `snapshot_contents` | `test_pushdown_own_writes.py` |
| Long scans | A writer's snapshot keeps its files | `snapshot_retention` | `test_long_scans.py` |
| Pins | After expiry, reads can fail, but skip no file; garbage collection resumes | *New:* those of P3, and `incidents` | The `gc` tests of `lakeshared-lake` |
| Snapshots, branches, backups | Each stays readable and exact until its deletion | `copies`, with those of P3 | `test_archives.py`, `test_restore.py` |
| Shard doubling | It is invisible, and can be repeated | All; `incidents` | `test_shard_doubling.py` |
| Membership, repair | Changes can be repeated; lost nodes are replaced | All; `availability`, `incidents` | `test_repair.py`, `test_scaling.py` |
| Store outages | Commits and fresh scans continue, up to the backpressure limits | Safety and `progress` only | `test_storage_outages.py` |
| Proxy | No request is sent twice; settings move with their client and reach no other | *New:* `provenance`, `account_versions`, `incidents` | `test_proxy.py`, which alone checks switchovers without errors |
| Unlogged tables | Kept after a switchover, empty after a crash, and never older | *New:* `unlogged_tables` | `test_clean_stop.py` |
| Checkpoints | They only delete local WAL | *New:* all | `test_writer_restart.py` |
| Rolling upgrade | Mixed releases work, and can roll back until `finalize-upgrade` | *New:* all | `test_rolling_changes.py` |
| Migrate | Replication continues across restarts, and applies each transaction once | *New:* `final_states`, for a subscription. The command is not run | `test_migrate.py` |
| Import, verify, Iceberg, access rules, secrets | See their pages | None | `test_import.py`, `test_iceberg.py`, `test_rolling_changes.py` |

## Design

The additions are behind `--extended` and `--upgrade`, so the fixed-seed tests keep their workloads and faults.

| Gap | Chosen | Not built |
|---|---|---|
| Own writes | Changes with a constant effect, which the client subtracts. The existing model then predicts each total | A comparison with pages, which cannot show that both are stale |
| Unlogged table | A logged counter, changed in the same transaction, determines its rows | A counter in the client, which an unknown outcome makes ambiguous |
| Proxy | Each transaction asks for its server, so `single_writer` and `majority` apply | |
| Subscription | A second database of the same cluster, so each fault hits both ends | A stock server in a further namespace |
| Pin expiry | Deleting the pin of an isolated reader, which is what a fast clock on a storage node does. One scenario waits the real ten minutes | A setting for the lifetime |

At first all reads after an expiry failed on a catalog page, and so never reached a table. Each session now runs its query once before the snapshot.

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
| Pin expiry | Deleting the pin of an isolated reader, which is what a fast clock on a storage node does. One scenario waits the real ten minutes, but [has not completed](#reports) | A setting for the lifetime |

At first all reads after an expiry failed on a catalog page, and so never reached a table. Each session now runs its query once before the snapshot.

The first run found that a node started as root gave PostgreSQL the `HOME` of root, so a subscription could not connect over TLS. 73fb9fb fixes that.
Seeds 3001 and 3003 to 3006 then injected 393 faults on development builds, without a violation.

## The run on 0d27e93

The release build ran on a 32-vCPU machine beside the whole test suite, at load averages of up to 289. `NEXT` is the tree of `make seeded-bugs`, built from fe244e5.
That commit differs only in a comparison of roles under `as_of`.

    build/venv/bin/python -m faults DIR --first-seed SEED --runs 1 OPTIONS

| Seed | Options | Faults | Violations |
|---|---|---|---|
| 4001 | `--extended --operator --upgrade NEXT --scenario-count 20` | 143 | 0 |
| 4002 | `--extended --operator` | 108 | 0 |
| 4003 | `--extended --upgrade NEXT --scenario-count 20` | 144 | 0 |
| 4004 | `--extended` | 96 | 0 |
| 4005, second run | `--extended --scenarios combine_faults fail_proxy switch_writer --scenario-count 55` | 153 | 0 |
| 4006 | `--extended --repair --scenario-count 1` | 6 | 0 |
| 4007 | `--extended --operator --scenarios combine_faults replace_sharded_nodes replace_log_node --scenario-count 42` | 144 | 0 |
| 4008 | `--extended --scenarios combine_faults delete_reader_pin lose_power_everywhere cut_links_to_role --scenario-count 52` | 133 | 0 |
| 4009 | `--operator --repair --scenario-count 1` | 6 | 0 |
| 4010 | As 4001 | 169 | 0 |
| Total | | 1,102 | 0 |

Three further runs are not counted. Two ended in a [timeout](#reports). Seed 4011 was stopped to free the machine, and its history was not checked.

| Faults | Counts |
|---|---|
| Processes | 110 `terminate`, 100 `kill`, 91 `power_loss`, 85 `pause`, 22 `partial_pause` |
| Network | 100 `partition`, 74 inbound, 71 outbound, 68 partial, 44 from the log, 7 from the store, 4 from another role |
| Disks | 88 `empty_disk`, 58 `rolled_back_disk`, 57 `full_disk`, 54 `corrupt_files`, 43 `initial_disk` |
| Object store | 14 `blocked_uploads`, 12 `failing_uploads` |

| Exercised | Counts |
|---|---|
| Writes | 952,073 acknowledged, 655 with an unknown outcome, 6,971 prepared; 2,374 schema changes |
| Successful reads | 106,730 through the proxy, 13,822 of own writes, 12,745 with subqueries, 5,691 of the unlogged table, 3,578 `as_of`, 2,038 cursors |
| Of copies | 599 of snapshots, 60 of branches, 15 of backups |
| Changes | 3 upgrades, 5 doublings, 16 placement changes, 10 replaced log nodes, 250 automatic checkpoints |
| Reads after the deletion of a pin | 28 exact, 55 failed, and 27 whose session or transaction was no longer usable |

A failover took at most 2.85 s, and the first write after the end of faults at most 4.04 s. The slowest recovery was that of `as_of` reads, 25 s.

The workload is light, and its tables are small. It does not reach the aggregate cache's merged states, which need 2^17 rows, or the early checkpoint after 64 MiB of WAL a second.

### Reports

Neither run reached its final reads, so `final_states` failed and the rules that need a final state were skipped. The others reported only the timeout.

| Seed | Report | Cause | Change |
|---|---|---|---|
| 4005, after 11 faults | The writer did not exit within 120 s of SIGTERM | The store was paused, so the writer retried the upload of its unlogged table and kept the lease. The manual allows 5 minutes, and the scenario keeps the store paused until the exit | The second run of 4005 and seeds from 4010 on had `writer.shutdown_timeout = 30s`. That hid the outage, so `--extended` has the default again, and can fail in this way until the writer is fixed. The README lists the outage |
| 4012, `--scenarios outlast_reader_pin` | Garbage collection did not resume | The pin kept every file, and the store's 2 GiB disk was full after four minutes | None. The scenario needs a larger `DISK_BYTES`, so the real expiry is unmeasured |

### Seeded bugs

Each ran once on `NEXT`, with the seed and scenarios of `tests/test_history_seeded_bugs.py`.

| Bug | Expected rule | Its reports |
|---|---|---|
| `early_acknowledgement` | `majority` | 313 |
| `no_lease_check` | `lsn_freshness` | 460 |
| `no_freshness_wait` | `freshness` | 339 |
| `stale_aggregate_cache` | `snapshot_contents` | 546 |
| `unordered_visibility` | `snapshot_order` | 35 |
| `no_manifest_fencing` | `manifest_order` | 56 |
| `gc_ignores_pins` | `snapshot_retention` | 38 |

No seeded bug targets the new clients. Constructed histories violate `unlogged_tables`.

## Changed tests

| Test | Replacement | Verdict |
|---|---|---|
| `test_multixacts_take_bounded_memory` | The original limit, and checks of the spill file | As strict |
| `test_history_five_log_nodes.py` | The original retention of 3 s. A command's pin expires after 5 s, and the checker no longer deletes it | As strict. Snapshots and backups still succeed under faults: 23 and 7 in a run of 64 faults |
| `test_main_job.py` | The original window for errors after the writer's loss. The freshness client polls its idle connection | As strict |
| Power loss | `umount` is retried after the file system's shutdown | As strict: the unsynced writes are already dropped |

## Two failures without a message

`test_cursor_returns_each_row_once_after_cache_files_are_lost` and `test_cached_pages_do_not_return_after_a_truncation` had each failed once, and the output was lost.
Each passed 21 of 21 runs, at load averages of 66 to 139. The first also passed 6 runs that corrupted the files late, slowly, or during fetches. It fails its last
assertion, with correct rows, if the table has been imaged, since no local file then exists. Nothing showed that this happens by itself, so both causes were unknown.
They were found later, for the [first](bug-cache-loss-tests.md) and probably for the [second](bug-truncation-wait-in-tests.md).

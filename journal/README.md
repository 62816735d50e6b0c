# Journal

Each entry records one decision: the problem, the options that were tried, their numbers, and what failed.
Entries describe the code of their time. [The manual](../README.md#documentation) describes the present.

## Log and writer

- [Automatic repair](automatic-repair.md)
- [Pacing bulk work](bulk-pacing.md)
- [Keeping local state across a clean stop](clean-stop.md)
- [Why scans raised the commit p99](commit-isolation.md)
- [Commit latency and wake-ups](commit-latency.md)
- [Making commits visible in WAL order](commit-order.md)
- [Commit throughput](commit-throughput.md)
- [One owner for the writer's lease](lease-owner.md)
- [The log node's commit path](log-commit-path.md)
- [Checking the consensus code itself](log-model-checking.md)
- [Log nodes on saturated CPUs](log-overload.md)
- [What a restarted log node may claim](log-restarts.md)
- [TLS between nodes](node-tls.md)
- [A profile-guided, link-time-optimized server](optimized-server.md)
- [Threads, shards and the query engine](process-model.md)
- [The proxy](proxy.md)
- [Replication slots that survive the writer](replication-slots.md)
- [Rotating the secret](secret-rotation.md)
- [Tagged records and negotiated protocol versions](tagged-records.md)
- [Writes to the writer's disk that nothing needs](local-writes.md)
- [Filtering WAL by shard](wal-filtering.md)
- [A disk cache on the writer](writer-disk-cache.md)
- [Prewarming a new writer](writer-prewarm.md)
- [Starting a writer without redo](writer-start.md)
- [Two faults that prevent an election](election-limits.md)

## Pages and storage

- [Weeks of history, as archived manifests](archived-manifests.md)
- [The unit between WAL, log files and scans](block-changes.md)
- [Bulk reads through storage nodes](bulk-reads.md)
- [Rebuilding an evicted page from the WAL](evicted-pages.md)
- [WAL of the index types without full redo](index-wal.md)
- [Metadata at 2 TB](large-metadata.md)
- [Unpublished changes during an outage of the object store](layer-spill.md)
- [Native redo, and how it is checked](native-redo.md)
- [Conditional writes, garbage collection and log files](object-protocols.md)
- [Adding and removing nodes online](online-placement.md)
- [Page reads on the writer](page-reads.md)
- [Encoding heap pages as Parquet](parquet-encoding.md)
- [Serving pages from objects as stored](storage-cache.md)
- [Latency while storage nodes fail](storage-failover.md)
- [Every code path that deletes an object](object-deletions.md)
- [Publication, imaging and ownership of a shard](storage-publication.md)
- [How a storage node serves pages](storage-read-path.md)
- [One classification of the object store's responses](store-response-classes.md)

## Planning

- [What a pushed-down plan may assume](catalog-facts-and-guards.md)
- [Collations, patterns and other orders on scan nodes](collations.md)
- [Columnar scans in statements and transactions that write](columnar-writes.md)
- [Choosing between pages and scan nodes](plan-choice.md)
- [Pushing down more of what analysts write](pushdown-coverage.md)
- [Keeping pushed-down expressions exact](pushdown-exactness.md)
- [Where pushdown enters the planner](pushdown-planning.md)
- [Whole queries on scan nodes](pushdown-subqueries.md)
- [Deterministic scans, and errors as masks](scan-order-and-errors.md)
- [Constructs that left the columnar path](sql-constructs.md)

## Readers and moving data

- [Compatibility with PostgreSQL's clients and extensions](compatibility.md)
- [Iceberg snapshots](iceberg.md)
- [Moving a running database in](migrate.md)
- [Temporary tables on readers](reader-temp-tables.md)
- [Readers without page redo](readers.md)
- [Reading an LSN whose transaction status the reader lacks](resolved-pages.md)
- [Restore from the object store alone](restore.md)

## Scans and the engine

- [Which query pays for a cached state](aggregate-cache-admission.md)
- [An aggregate cache that applies changes](aggregate-cache-changes.md)
- [States that different queries share](aggregate-cache-sharing.md)
- [Omitting updates of other columns](aggregate-cache-signed-changes.md)
- [The aggregate cache](aggregate-cache.md)
- [Making a shard cheap](cheap-shards.md)
- [What a restored or imported cluster keeps of its source](cluster-copies.md)
- [Dropping the relations of crashed transactions](crashed-transactions.md)
- [Decimal vectors](decimal-vectors.md)
- [Grouping, merging and scheduling in the scan engine](engine-aggregation.md)
- [Compiled or vectorized pipelines](engine-compiled-pipelines.md)
- [Aggregating on stored codes](engine-dense-aggregation.md)
- [Groupings with millions of groups](engine-large-groupings.md)
- [Scheduling queries on a scan node](engine-scheduling.md)
- [One vector representation for the scan engine](engine-vectors.md)
- [Exchange between scan nodes, and hedging](exchange.md)
- [The long tail of functions, and TOAST](function-processes.md)
- [Reading images by column, in one round trip](image-ranges.md)
- [Memory and disk tiers of images](image-tiers.md)
- [Build sides without a sort, and why no key index is kept](join-builds.md)
- [Joins that exceed the memory, and range joins](join-passes.md)
- [Join tables](join-tables.md)
- [Small inputs from PostgreSQL, and other missing shapes](local-inputs.md)
- [Query memory: grants, revocation and the allocator](memory-grants.md)
- [Fewer copies in joins, groupings and windows](operator-copies.md)
- [Packed columns on the local disk](packed-columns.md)
- [Preempting operators, and the order of queries](query-scheduling.md)
- [Upgrades, settings and access rules while clients run](rolling-changes.md)
- [Scaling out across machines](scale-out.md)
- [What a scan node does under overload](scan-admission.md)
- [Loads that outlast retention, and loads of many partitions](scan-loads.md)
- [Where a scan node keeps table data](scan-memory.md)
- [Scan nodes that are partly cut off](scan-node-connectivity.md)
- [The kernel's slices of scan workers](kernel-slices.md)
- [Warming a scan node](warming.md)
- [Which scan nodes run a query](scan-placement.md)
- [Calls between scan nodes, and one coordinator](scan-rpc.md)
- [How a scan node decides which rows are visible](scan-visibility.md)
- [The latency of selective queries](selective-latency.md)
- [Doubling the shard count](shard-doubling.md)
- [Stripes on scan nodes](stripes.md)
- [Finding intermittent tests by their margins](test-margins.md)
- [What TPC-H showed about the operators](tpch-operators.md)
- [SQL that the planner's authors had not seen](unseen-sql.md)
- [Further cliffs, and UUID keys](sql-cliffs.md)
- [Windows, sorts, percentiles and set operations on scan nodes](window-operators.md)

## Testing and measurements

- [The analyst mix, and how its answers are checked](analyst-mix.md)
- [The caveats of release 0.1.0](caveats.md)
- [Benchmarks of components](component-benchmarks.md)
- [Component figures from a loaded machine](component-figures.md)
- [What the fixes since d61702b cost the main job](cost-of-fixes.md)
- [The long differential run with nested queries](differential-run.md)
- [Contradictions between the documents](document-contradictions.md)
- [Promises that were weakened, and why](weakened-promises.md)
- [Tests that were eased without a product change](eased-tests.md)
- [Tests with the default settings](default-settings-in-tests.md)
- [Testing PostgreSQL's features on both scan paths](feature-testing.md)
- [The first working version](first-working-version.md)
- [Checking the guarantees from client histories](history-checker.md)
- [The promises of the newer features, under faults](feature-promises.md)
- [Faults of similar systems, and the tests for them](known-faults.md)
- [The main job before and after stripes](main-job.md)
- [The main job for an hour](main-job-hour.md)
- [Where the main job's time goes](main-job-time.md)
- [Figures of release 0.1.0](release-figures.md)

## Bugs

- [A candidate took its own second term for its streamer](bug-abandoned-term.md)
- [Images took the columns of an aborted `ALTER TABLE`](bug-aborted-alter-in-images.md)
- [A cancelled rewrite of `pg_class` broke its session](bug-aborted-invalidation.md)
- [Parquet and Iceberg readers missed an added column's default](bug-added-column-in-images.md)
- [One `ALTER SYSTEM` could disable every writer](bug-alter-system-disables-writers.md)
- [A stored value blocked every later `ALTER SYSTEM`](bug-alter-system-stored-value.md)
- [A prepared plan under `as_of` read the wrong tables](bug-as-of-cached-plan.md)
- [A cursor read current rows with the privileges of an earlier LSN](bug-as-of-cursor-privileges.md)
- [A role change failed an as_of cursor on a truncated table](bug-as-of-cursor-role-change.md)
- [A change of as_of with an open cursor ended the session](bug-as-of-ends-session.md)
- [`as_of` in a connection string read a time that was hours off](bug-as-of-initial-time-zone.md)
- [A reader showed part of a later transaction under `as_of`](bug-as-of-prefetched-pages.md)
- [A delayed transaction blocked point reads](bug-backpressure-blocks-reads.md)
- [Any role could fill the log disks](bug-backpressure-bypass.md)
- [Backups inherited a damaged file](bug-backup-damaged-destination.md)
- [A backup copied damaged access rules over the intact ones](bug-backup-damaged-rules.md)
- [A backup passed as its cluster, and another cluster as a backup's source](bug-backup-identity.md)
- [A cleanup deleted files of a complete backup](bug-backup-reused-names.md)
- [A continuous backup failed for good after a rotation of the secret](bug-backup-secret-rotation.md)
- [Row locks grew the base backup until no writer could start](bug-base-backup-size.md)
- [A reader kept a base backup that an election had discarded](bug-base-backup-terms.md)
- [A blocked holder of the placement's lease stopped all repairs](bug-blocked-placement-lease.md)
- [Sessions hung on a blocked standard error](bug-blocked-standard-error.md)
- [A failover from a blocked streamer takes over a minute](bug-blocked-streamer-failover.md)
- [A bound write ran its old plan on newer rows](bug-bound-portal-plan.md)
- [What was left of a deleted branch destroyed the next one of its name](bug-branch-name-reuse.md)
- [Row policies hid rows from a branch's script](bug-branch-script-default-role.md)
- [A branch never opened if its script dropped a database](bug-branch-script-drop-database.md)
- [A branch stayed closed although its script had no error](bug-branch-script-false-errors.md)
- [A masked branch showed the parent's values](bug-branch-unmasked-rows.md)
- [A copied database's BRIN index omitted rows](bug-brin-database-copy.md)
- [The bucket grew faster than its images](bug-bucket-growth.md)
- [The aggregate cache gave hidden rows to a role's expressions](bug-cache-hidden-rows.md)
- [Two tests of lost cache files sometimes damaged no file that a scan needed](bug-cache-loss-tests.md)
- [A cached state outlived the definition of another column](bug-cache-other-columns.md)
- [During a storage outage, another query's cached state blocked an aggregation](bug-cache-storage-outage.md)
- [The aggregate cache's work had no bound](bug-cache-without-budget.md)
- [A cancelled `COMMIT` failed although it committed](bug-cancelled-commit.md)
- [A rollback during `VACUUM FULL pg_class` deleted a committed table](bug-catalog-rewrite-rollback.md)
- [A catalog scan put pages of an old snapshot in a reader's buffers](bug-catalog-scan-buffers.md)
- [A caught planning error replaced the caller's query](bug-caught-planning-error.md)
- [Reads missed an acknowledged `pg_surgery` change](bug-change-without-xid.md)
- [`status --check` passed without redundancy](bug-check-without-redundancy.md)
- [Closing a cursor put pages of another LSN in a reader's buffers](bug-closed-cursor-buffers.md)
- [`pg_column_size` of a `numeric` was three bytes too large](bug-column-size.md)
- [`flush` and other commands waited for nodes whose shards had moved](bug-commands-keep-placement.md)
- [Compressed keys were expanded outside all memory limits](bug-compressed-keys-memory.md)
- [Page reads of highly compressed values took gigabytes](bug-compressed-value-page-reads.md)
- [A correlated top-N with a computed key raised the error of another key](bug-computed-partition-key.md)
- [Concurrent page reads of a wide table had no common memory limit](bug-concurrent-wide-page-reads.md)
- [A `RANGE` frame over a constant sort key failed](bug-constant-range-key.md)
- [Statements that need no writer waited in a log outage right after DDL](bug-control-statements-in-log-outage.md)
- [Copies of one query chose different rows among ties](bug-copied-choice.md)
- [Copies of a database shared Iceberg field IDs](bug-copied-database-field-ids.md)
- [A copied sequence returned committed values again](bug-copied-sequence.md)
- [Two references to a CTE broke ties differently](bug-cte-tie-plans.md)
- [A log outage right after DDL blocked a reader's FETCH](bug-cursor-after-ddl-and-log-outage.md)
- [A reader's open cursor returned wrong rows after DDL](bug-cursor-after-ddl.md)
- [A cursor missed the dropped type of a sort or group key](bug-cursor-dropped-key-type.md)
- [A reader's cursor failed with XX000 after DROP TYPE](bug-cursor-dropped-type.md)
- [A cursor's function missed rows that an extension's catalog excluded later](bug-cursor-extension-catalog.md)
- [A cursor's function omitted the rows of decompressed chunks](bug-cursor-function-decompressed-chunks.md)
- [Open cursors exceeded a scan node's memory, and another query could fail them](bug-cursor-memory.md)
- [Two more false `XX001` errors for a cursor's TOAST values](bug-cursor-missing-chunks.md)
- [Damage in the writer's `pg_wal` was committed](bug-damaged-local-wal.md)
- [A refused as_of made a cursor on pg_database unusable](bug-database-cursor-stuck.md)
- [The date of the greatest `timestamptz` was out of range](bug-date-of-last-timestamp.md)
- [A deferred cancellation did not end a page wait under a buffer lock](bug-deferred-cancellation-buffer-lock.md)
- [A cancellation during a procedure's COMMIT was lost](bug-deferred-cancellation-lost.md)
- [Open: two kinds of cleanup wait for something else](bug-deferred-cleanup.md)
- [COMMIT checks deferred constraints in the current catalogs (open)](bug-deferred-constraint-catalogs.md)
- [A deferred foreign key failed COMMIT under as_of](bug-deferred-key-under-as-of.md)
- [A writer that was replaced during its download exited](bug-deposed-download.md)
- [A deposed writer denied a prepared transaction](bug-deposed-writer-prepared.md)
- [A `COMMIT` failed in a page read after `postgres_fdw` had committed](bug-descriptor-after-foreign-commit.md)
- [The descriptor upgrade kept a subscription's worker slot](bug-descriptor-upgrade-worker-slot.md)
- [A reader showed a part of a later transaction to SnapshotDirty](bug-dirty-snapshot-on-readers.md)
- [A domain kept the check of an earlier LSN](bug-domain-check-after-as-of.md)
- [A dump by a role other than a superuser lost rows and definitions](bug-dump-after-revocation.md)
- [Two readers with one name overwrote each other's pin](bug-duplicate-reader-pin.md)
- [Two storage processes with one name fenced each other forever](bug-duplicate-storage-name.md)
- [An election could end the log below a manifest](bug-election-below-manifest.md)
- [A storage node could damage a cluster that was created in its emptied prefix](bug-emptied-prefix.md)
- [Another reader imported the snapshot of an ended transaction](bug-ended-snapshot-import.md)
- [A scan node's error was garbled outside UTF-8](bug-error-encoding.md)
- [Below a small LIMIT, the error probe can be missing or slow](bug-error-probe-below-limit.md)
- [A columnar plan can raise an error that pages do not, or omit one (partly open)](bug-errors-depend-on-plan.md)
- [A subquery's whole row had escaped field names](bug-escaped-field-names.md)
- [A scan looped while memory and disk were full](bug-eviction-on-full-disk.md)
- [A correlated EXISTS below OR can send a request for each outer row](bug-exists-request-per-row.md)
- [A stop made a subscription skip a transaction](bug-exit-advances-origin.md)
- [The masks of nested subqueries were exponential](bug-exponential-masks.md)
- [A cancelled scan kept running](bug-expression-cancellation.md)
- [A backup that kept failing filled its destination](bug-failed-backups-accumulate.md)
- [Scan nodes kept the queries of a failed host](bug-failed-host-connections.md)
- [A failed listing made garbage collection delete pinned and held files](bug-failed-listing.md)
- [A failed `local up` kept its configuration or placement](bug-failed-local-up.md)
- [A failed repair kept its temporary file](bug-failed-repair-file.md)
- [A scan node with a failed disk kept taking queries](bug-failed-scan-disk.md)
- [An idle server with a failed disk kept its role](bug-failed-server-disk.md)
- [A failing join key ignored the other keys](bug-failing-join-key.md)
- [An owner that could not upload kept its shards](bug-failing-owner.md)
- [A failover needed the credential service](bug-failover-credentials.md)
- [An outer join `ON false` tested every pair of rows](bug-false-join-condition.md)
- [A stop fails although the unlogged rows are safe](bug-false-stop-failure.md)
- [Two fault tests depended on the speed of their set-up](bug-fault-tests-setup-races.md)
- [FETCH under as_of needed a writer after a role change](bug-fetch-needs-writer.md)
- [The manual said that `finalize-upgrade` names every node of an earlier release](bug-finalize-equal-format.md)
- [The first `publish-config` after an upgrade reloaded nothing](bug-first-publication.md)
- [Float aggregates that depended on the row order](bug-float-aggregates.md)
- [`flush` missed a failover](bug-flush-during-failover.md)
- [`flush --image` failed on a large cluster](bug-flush-image-timeout.md)
- [Placement changes accepted a storage node that could not write](bug-follower-cannot-write.md)
- [Nodes of another cluster were accepted](bug-foreign-cluster-nodes.md)
- [A materialized CTE read a foreign partition twice](bug-foreign-partition-in-cte.md)
- [Running nodes served a discarded history](bug-forked-history.md)
- [The planner hooks could read a freed path](bug-freed-path.md)
- [A chain of full joins took exponential time](bug-full-join-chain.md)
- [An excluded row of a full join failed the query](bug-full-join-late-error.md)
- [A cluster with full log disks did not recover](bug-full-log-disks.md)
- [A spare with a full disk blocked the repair of the log](bug-full-spare.md)
- [A restarted scan node could not start its function server](bug-function-server-restart.md)
- [Each call of a SQL function leaked memory](bug-function-switch-memory.md)
- [Garbage collection did not resume after a fault run](bug-gc-stall-after-faults.md)
- [GiST index-only scans returned deleted rows](bug-gist-index-only-scan.md)
- [A `CUBE` copied a local input for each grouping set](bug-grouping-set-copies.md)
- [A function's FETCH used the enum labels of another LSN](bug-held-cursor-in-function.md)
- [A current held cursor used the enum labels of `as_of`](bug-held-cursor-labels.md)
- [A held cursor printed the object names of as_of](bug-held-cursor-object-names.md)
- [A held whole row of pg_stats had the enum label of as_of](bug-held-statistics-row.md)
- [A repeated refusal lost its reason](bug-hidden-refusal-reason.md)
- [The history checker's columnar reads took the row path](bug-history-checker-read-pages.md)
- [Faults in snapshots, backups and old reads](bug-history-copies.md)
- [A reader's index scan took a round trip for each dead version of a row](bug-hot-row-round-trips.md)
- [A log node on a hung disk gained memory without bound](bug-hung-log-disk-memory.md)
- [Hung log disks ignored `writer.majority_timeout`](bug-hung-log-disks.md)
- [A stopping writer on a hung tablespace kept its standby waiting](bug-hung-tablespace-blocks-standby.md)
- [Hydration took memory outside the storage node's limits](bug-hydration-memory.md)
- [An encoding error of `iceberg publish` named no column](bug-iceberg-encoding-error.md)
- [An Iceberg snapshot omitted rows that another extension supplies](bug-iceberg-extension-rows.md)
- [Iceberg field IDs were reused for other columns](bug-iceberg-field-ids.md)
- [Filters on Iceberg tables missed rows or failed](bug-iceberg-filters.md)
- [The files of an Iceberg snapshot held rolled-back rows](bug-iceberg-hidden-rows.md)
- [An expiry removed a snapshot younger than --min-age](bug-iceberg-min-age.md)
- [A new Iceberg column read a partition's dropped column](bug-iceberg-partition-field.md)
- [An Iceberg snapshot kept the padding of a column that became `bpchar`](bug-iceberg-retyped-bpchar.md)
- [An older Iceberg snapshot became current](bug-iceberg-snapshot-order.md)
- [An idle cluster kept replaced files](bug-idle-cluster-keeps-files.md)
- [Idle connections without the secret stopped log nodes](bug-idle-connections.md)
- [Idle sessions delayed new connections to a storage node](bug-idle-handshakes.md)
- [`remove-nodes` trusted a partitioned follower of an idle cluster](bug-idle-node-removal.md)
- [An `IMMUTABLE` function in a reader's cursor saw newer rows](bug-immutable-function-snapshot.md)
- [Import applied default privileges to the extension](bug-import-default-privileges.md)
- [Only the exporting reader imported a snapshot that retention had passed](bug-import-outside-retention.md)
- [Import ignored parts of the source's configuration](bug-import-source-settings.md)
- [Import guessed the source's configuration directory](bug-import-unknown-configuration.md)
- [A dump of an imported cluster did not load into PostgreSQL](bug-imported-dump.md)
- [An indexed `max` in a local input crashed the writer](bug-indexed-maximum-input.md)
- [One transaction with many subtransactions stopped every scan node](bug-ingest-subtransactions.md)
- [A failed read inside a B-tree split made a block unreadable, and restores failed](bug-interrupted-btree-split.md)
- [`local up` deleted a cluster after an interruption](bug-interrupted-local-up.md)
- [Nothing ended an interrupted change of the placement](bug-interrupted-placement-change.md)
- [An invalid index of an unlogged table had no file after a restart](bug-invalid-unlogged-index.md)
- [The aggregate cache's background runs could not be seen or stopped](bug-invisible-background-runs.md)
- [An error in the join search lost its SQLSTATE](bug-join-search-error.md)
- [A join that outputs compressed values was slow](bug-join-split-slowdown.md)
- [Two commands forget a joined node](bug-joined-node-commands.md)
- [A joined node uploaded without the cluster's KMS key](bug-joined-node-kms-key.md)
- [A large column default exhausted the memory of every storage node](bug-large-column-default.md)
- [Sorting a list of large numerics outlasted its cancellation](bug-large-numeric-comparison.md)
- [The lease expired with every node healthy](bug-large-record-lease.md)
- [A placement change noticed its cancellation late](bug-late-placement-cancellation.md)
- [Two optimizations ignored a lateral aggregate's row for no input](bug-lateral-default-outputs.md)
- [A switchover emptied unlogged tables after log nodes were replaced](bug-lease-after-log-replacement.md)
- [The lease check raised errors inside `GetSnapshotData`](bug-lease-check-in-snapshots.md)
- [A blocked writer kept its lease](bug-lease-without-progress.md)
- [`ALTER SYSTEM SET dynamic_library_path` disabled every writer](bug-library-path-disables-writers.md)
- [A `dynamic_library_path` with `$libdir` could still disable every writer](bug-library-path-search-error.md)
- [One failed page ended a long listing](bug-listing-retries.md)
- [A local input failed for a row that no lookup reads](bug-local-input-error.md)
- [A join with a `FOR UPDATE` subquery crashed the writer](bug-locking-local-input.md)
- [`set-log-members` accepted nodes that filled while they caught up](bug-log-members-without-space.md)
- [A lost `access/rules` object removed all restrictions](bug-lost-access-rules.md)
- [Log nodes discarded a stopping writer's last announcement](bug-lost-last-announcement.md)
- [A log node that was slow for 0.2 s missed the release of a long lease](bug-lost-lease-release.md)
- [A restart waited for a lease that was lowered](bug-lowered-lease.md)
- [A restarted scan node refused a new table](bug-manifest-before-descriptor.md)
- [Rows that a query excludes still failed it](bug-mask-gaps.md)
- [A mask turned a failed build key into NULL](bug-masked-build-key.md)
- [A left join repeated a row whose unique match was uncertain](bug-masked-unique-input.md)
- [A materialized CTE was evaluated twice, with different rows](bug-materialized-cte.md)
- [Membership commands reported success without a working node](bug-membership-commands.md)
- [A failed membership change could not be reverted](bug-membership-revert.md)
- [A log disk with restored old segments served truncated WAL](bug-merged-log-disk.md)
- [A cut-over succeeded without all of the source's data](bug-migrate-cut-over-losses.md)
- [`migrate` deleted the wrong row of a table without a key](bug-migrate-keyless-rows.md)
- [`migrate check` accepted databases that then failed](bug-migrate-obstacles.md)
- [The cluster rejected rows that `migrate check` had accepted](bug-migrate-rejected-rows.md)
- [`migrate` ran users' code as the superuser, and changed values](bug-migrate-sessions.md)
- [`migrate cut-over` succeeded with commits that the source lost in a failover](bug-migrate-source-failover.md)
- [`migrate` hung, or could not be continued](bug-migrate-stuck.md)
- [`migrate` stored the result of an error handler in a materialized view](bug-migrate-view-chain.md)
- [`migrate` refreshed a materialized view without its owner's custom settings](bug-migrate-view-settings.md)
- [Commands made a moved source writable](bug-migrate-writable-source.md)
- [`migrate` changed values with an inexact text form](bug-migrate-xml-values.md)
- [`max` of a constant failed with a local input](bug-min-max-local-input.md)
- [A `RANGE` frame with one offset beyond `int4` failed with "invalid plan"](bug-mixed-range-offsets.md)
- [Comparisons of `timestamp` with `timestamptz` repeated or missed rows](bug-mixed-time-keys.md)
- [A monitoring grant breaks a restore into stock PostgreSQL](bug-monitoring-grant-in-dump.md)
- [`set-log-members` succeeded for a node that got no WAL](bug-moved-log-node.md)
- [A reader saw uncommitted rows of a table that changed its tablespace](bug-moved-table-indexes.md)
- [Nodes held all multixacts in memory](bug-multixact-memory.md)
- [A local input inside another one crashed the writer](bug-nested-local-input.md)
- [A new role used `PUBLIC` grants that ended before it existed](bug-new-role-public-grants.md)
- [Plans on pages relied on a constraint that was newer than the snapshot](bug-newer-primary-key.md)
- [A notification failed a saved `COMMIT`](bug-notification-error-after-commit.md)
- [`pg_column_size` inside a function saw a longer `numeric`](bug-numeric-header.md)
- [A snapshot of nearly 2^31 transactions restarted its reader](bug-old-snapshot-restarts-reader.md)
- [An omitted column lost its Iceberg field ID](bug-omitted-column-field-id.md)
- [A subquery with a false outer condition scanned for each outer row](bug-one-time-filter.md)
- [`--option` rejected some PostgreSQL settings](bug-option-postgres-settings.md)
- [An optional merge exceeded a query's memory](bug-optional-merge-memory.md)
- [An aggregate ordered by large compressed values exceeds the memory limit](bug-ordered-aggregate-memory.md)
- [An orphaned backend made the writer node exit](bug-orphaned-backend.md)
- [A plan switch crashed another extension](bug-other-extension-plan-switch.md)
- [Another extension's ColumnarScan failed in parallel workers](bug-other-extension-scan-name.md)
- [A columnar scan omitted rows that another extension supplies](bug-other-extension-scan.md)
- [One of two overlapping backups failed](bug-overlapping-backup-name.md)
- [Overlapping Iceberg publications stopped garbage collection](bug-overlapping-history-pins.md)
- [An owner whose routine images all failed kept its shard](bug-owner-without-images.md)
- [`pg_dump -j` through `reader_dsn` failed or mixed two snapshots](bug-parallel-dump-readers.md)
- [A reader's parallel worker did not check freshness in a page wait](bug-parallel-worker-page-wait.md)
- [A partial download disabled a standby](bug-partial-download.md)
- [An unlogged table disagreed with its index after a tablespace lost its files](bug-partial-unlogged-files.md)
- [One partitioned storage node stopped writes and readers](bug-partitioned-follower.md)
- [remove-nodes left only a follower that could not reach the log](bug-partitioned-last-follower.md)
- [A scan node that was cut off from the log stopped garbage collection](bug-partitioned-scan-node-pin.md)
- [A paused log node delayed a switchover](bug-paused-log-node-delays-switchover.md)
- [Commands hung on a paused writer or reader](bug-paused-server-blocks-commands.md)
- [Local times were an hour off with daylight saving time all year](bug-permanent-daylight-time.md)
- [A new physical slot started at WAL that the log lacked](bug-physical-slot-start.md)
- [The rows in plans were outside a scan node's memory limits](bug-plan-rows-memory.md)
- [A plan switch used DDL from after the snapshot](bug-plan-switch-after-ddl.md)
- [Polling waits hung without a log majority](bug-polling-waits.md)
- [`WHERE CURRENT OF` failed for a bound portal](bug-portal-current-of.md)
- [Prepared transactions refused every login](bug-prepared-locks.md)
- [ROLLBACK PREPARED found its WAL segment removed](bug-prepared-wal-removed.md)
- [The write probe accepted a follower that could not publish](bug-probe-stores-nothing.md)
- [A procedure on a reader read stale data after its COMMIT](bug-procedure-freshness.md)
- [A request ran long after its client had disconnected](bug-proxy-abandoned-request.md)
- [A moved statement's literal took another time zone](bug-proxy-analysis-conditions.md)
- [Valid sessions ended because their state read back differently](bug-proxy-equal-state.md)
- [Valid logins through a proxy failed](bug-proxy-logins.md)
- [Nobody noticed the lost host of a proxy or a server](bug-proxy-lost-hosts.md)
- [Each move leaked 8 kB in the backend](bug-proxy-move-memory.md)
- [A moved session silently changed](bug-proxy-moved-state.md)
- [A login read at an earlier client's relative time](bug-proxy-relative-as-of.md)
- [The proxy lost track of pending requests](bug-proxy-reply-order.md)
- [A new login got a connection that the server would have refused](bug-proxy-reused-login.md)
- [State that reached a proxy's next client](bug-proxy-session-leaks.md)
- [Two tests of the proxy required that no connection is replaced](bug-proxy-tests-expect-same-backends.md)
- [An idle asyncpg client keeps its server connection](bug-proxy-unsynced-prepare.md)
- [An application's SQLSTATE became `XX000` in a columnar plan](bug-pruning-sqlstate.md)
- [A read-only query stalled ingest while it pruned](bug-pruning-stalls-ingest.md)
- [A read beyond the end of an index returned zeros, and a corrupt index committed](bug-read-beyond-fork-end.md)
- [A procedure's read-only COMMIT discarded its statement timeout](bug-read-only-commit-timeout.md)
- [Ten more reads on a reader used the catalogs of the wrong LSN](bug-reader-catalog-positions.md)
- [False corruption and conflict errors on readers](bug-reader-false-errors.md)
- [A reader's page read under a buffer lock ignored cancellation](bug-reader-locked-page-read.md)
- [Many replication origins kept readers from starting](bug-reader-origin-limit.md)
- [A reader created physical slots](bug-reader-physical-slot.md)
- [A recheck read parameters and CTEs that nothing had set](bug-recheck-state.md)
- [A recheck over `UNION ALL` skipped rows](bug-rechecked-union.md)
- [A comparison of records lost the collations of their fields](bug-record-collation.md)
- [A semi-join reducer raised the error of an excluded row](bug-reducer-error.md)
- [A text filter was refused after its first row](bug-refusal-after-first-row.md)
- [A refused `COMMIT` had already taken effect](bug-refusal-after-irreversible-step.md)
- [One follower's refusal failed a read while the other restarted](bug-refusal-during-restart.md)
- [A repeated refusal names another table](bug-refusal-names-other-table.md)
- [A refused COMMIT advanced its replication origin](bug-refused-commit-advances-origin.md)
- [A refused `CREATE DATABASE` left its copy in storage](bug-refused-create-database.md)
- [A refused `DROP TABLESPACE` left the tablespace unusable](bug-refused-drop-tablespace.md)
- [The regression suite failed intermittently with small buffers](bug-regression-synchronized-scans.md)
- [REINDEX CONCURRENTLY counted as a revocation on readers](bug-reindex-narrows-access.md)
- [Scans assumed that a unique index holds in the snapshot](bug-reinserted-key.md)
- [Backpressure ignored a reloaded max_wal_size](bug-reloaded-max-wal-size.md)
- [`remove-nodes` kept only an owner that had lost the object store](bug-removal-before-takeover.md)
- [`remove-nodes` removed the last storage node that reached the object store](bug-removal-without-store.md)
- [`CLUSTER` reported a corrupt TOAST value of a deleted row](bug-removed-toast-values.md)
- [A conditional write that a gateway repeated was reported as a conflict](bug-repeated-conditional-put.md)
- [A valid query failed with the message `0`](bug-repeated-constant-probe.md)
- [A stalled or repeated `create` deleted the cluster's objects](bug-repeated-creation.md)
- [A `DELETE` with a `LIMIT 30` subquery deleted up to 34 rows](bug-rescanned-limit.md)
- [A setting that recovery rejects caused endless elections](bug-restart-loop.md)
- [A restore omitted the commits of a writer whose logins waited](bug-restore-after-blocked-login.md)
- [A restore omitted the commits of a running writer](bug-restore-after-failed-flush.md)
- [A restore accepted a time before an expired ROLLBACK PREPARED](bug-restore-expired-time.md)
- [A restore omitted the commits of a source that rejected its session](bug-restore-of-rejecting-source.md)
- [The restore's check of its source read too much, and counted nodes that are not members](bug-restore-source-check.md)
- [`restore --to-time` applied later records](bug-restore-to-time.md)
- [A restore treated an unreachable source as lost](bug-restore-unreachable-source.md)
- [A restore took a refused connection for a stopped source](bug-restore-without-proof.md)
- [A restore copied images with outdated columns](bug-restored-image-columns.md)
- [A scan reports that it cannot resume instead of a row's error](bug-resume-hides-row-error.md)
- [A resumed drain waited for a stopped scan node](bug-resumed-drain-stopped-node.md)
- [A resumed scan skipped rows in another order](bug-resumed-scan-order.md)
- [A paused sweep could delete files of a recreated cluster](bug-retired-sweep-of-recreated-cluster.md)
- [The harness waited for a killed node's children until its timeout](bug-reused-pid-in-harness.md)
- [Tests took a reused process ID for a running process](bug-reused-process-ids.md)
- [`pg_xact_status` called a lost transaction committed](bug-reused-xids.md)
- [A view skipped the wait for storage at an LSN that FETCH had visited](bug-revisited-view-skips-storage-wait.md)
- [A role kept a revoked `SUPERUSER` on a reader](bug-revoked-superuser-on-reader.md)
- [A `ROLLUP` beside a primary key exceeded the stack](bug-rollup-dependent-column.md)
- [An expression missed the NULL of a key without a column](bug-rollup-key-without-column.md)
- [Keys above grouping sets were misordered and lost](bug-rollup-order.md)
- [The row path did not decide about some errors of join keys](bug-row-path-decision.md)
- [A `TABLESAMPLE` read an unset parameter](bug-sample-parameter.md)
- [A rollback to a savepoint advanced its replication origin](bug-savepoint-advances-origin.md)
- [A scan failed because its node had recovered](bug-scan-error-after-recovery.md)
- [A scan node kept every dead row after a requested load](bug-scan-history-expiry.md)
- [A scan of a large column default exceeded the memory limits](bug-scan-of-large-default.md)
- [Commands failed if their database was dropped during the login](bug-selected-database-dropped.md)
- [A reader showed a part of a later transaction to SnapshotSelf](bug-self-snapshot-on-readers.md)
- [Commands hung on a server that paused after the login](bug-server-pauses-after-login.md)
- [A reader reported index corruption in a dropped database](bug-session-in-dropped-database.md)
- [A shard without a running follower stops trimming and garbage collection (open)](bug-shard-without-follower.md)
- [The test of CPU shares failed under load](bug-share-test.md)
- [Two runs of one storage simulation differed](bug-simulation-real-clock.md)
- [`set-log-members log4` left one copy of the log](bug-single-log-member.md)
- [Writes stayed refused after max_slot_wal_keep_size was lowered](bug-skipped-checkpoint-keeps-backpressure.md)
- [An `EXISTS` that `OR` skips failed the query](bug-skipped-exists-error.md)
- [`remove-nodes` succeeded without moving a shard](bug-skipped-placement-change.md)
- [A log outage during the creation of a slot crashed the writer](bug-slot-creation-lock-queue.md)
- [A slot filled the writer's disk](bug-slot-fills-writer-disk.md)
- [A query whose rows all failed ran for minutes](bug-slow-failing-rows.md)
- [Slow or lagging log nodes hung statements](bug-slow-log-hang.md)
- [Many small uploads never finished over a slow link](bug-small-upload-livelock.md)
- [A reader's snapshot had no pages after a log outage](bug-snapshot-before-log-outage.md)
- [Garbage collection destroyed a snapshot that had a shard without files](bug-snapshot-empty-shard.md)
- [A cached archive outlived its files](bug-snapshot-expired-archive.md)
- [A reader's snapshot keeps every later upload (open)](bug-snapshot-keeps-later-uploads.md)
- [An Iceberg expiry left a gap in the snapshot log](bug-snapshot-log-gap.md)
- [Idle snapshots made a scan node exceed its memory](bug-snapshot-views-memory.md)
- [A join lost the order of a sorted local input](bug-sorted-local-input.md)
- [Inserts into an SP-GiST index failed after a truncation in place](bug-spgist-page-hints.md)
- [A failed spill hid another shard's lost spill file](bug-spill-round-skips-shards.md)
- [`GROUP BY` an expression also grouped by its columns](bug-split-groups.md)
- [A SQL function on a reader kept its plan across DDL](bug-sql-function-plan.md)
- [A statement's writes changed the result of its stable function](bug-stable-function-own-writes.md)
- [A query in a `STABLE` function never switched its plan](bug-stable-function-switch.md)
- [A change of the placement stranded a server that could not reach the store](bug-stale-server-placement.md)
- [A tablespace's location kept its files after a restart](bug-stale-tablespace-location.md)
- [A client that did not read blocked a clean stop](bug-stalled-client-blocks-stop.md)
- [An idle reader without the log stopped garbage collection](bug-stalled-reader-retention.md)
- [A stalled start held the lease forever](bug-stalled-start-holds-lease.md)
- [A standby kept a disk cache that had been disabled](bug-standby-disabled-cache.md)
- [A starting writer without storage held the lease](bug-start-without-storage-holds-lease.md)
- [A stop just after an election kept the lease](bug-stop-after-election.md)
- [A stop during an election kept the lease](bug-stop-during-election.md)
- [The free space of a stopped log node still counted](bug-stopped-log-node-space.md)
- [`set-log-members` accepted members of which no majority ran](bug-stopped-target-majority.md)
- [`DROP TABLE` asked storage after its commit record](bug-storage-request-after-commit.md)
- [A refused deletion delayed publication, and a slow store kept nodes from starting](bug-store-failures-delay-nodes.md)
- [An uncorrelated subquery could be evaluated twice](bug-subquery-copy-ties.md)
- [Subscribers stayed on a log node that heard only the deposed writer](bug-subscribers-of-deposed-writer.md)
- [A subscription skipped a transaction](bug-subscription-skips-transaction.md)
- [A columnar scan leaked a subtransaction, and later statements were never committed](bug-subtransaction-in-scan.md)
- [`summarize_wal` kept local WAL forever](bug-summarize-wal.md)
- [A superuser's REPEATABLE READ query failed at the start of a log outage](bug-superuser-snapshot-in-log-outage.md)
- [An older snapshot saw a `pg_surgery` change only in the writer's pages](bug-surgery-older-snapshot.md)
- [`pg_dumpall` lost tablespaces' locations](bug-tablespace-location.md)
- [Two checks of a tablespace relied on relation files](bug-tablespace-without-files.md)
- [After an upgrade, a copy of `template0` had the old `lakeshared.scans`](bug-template0-extension-version.md)
- [A temporary table filled a reader's disk and ended all sessions](bug-temporary-data-fills-reader.md)
- [A reader could not drop a temporary table after its operator class](bug-temporary-index-operator-class.md)
- [A temporary table delayed a stop during a storage outage](bug-temporary-table-blocks-stop.md)
- [No writer could start after about 2,000 elections](bug-term-history-size.md)
- [Fault runs timed out on a postponed stop](bug-terminate-fault-timeout.md)
- [TimescaleDB refused a reader's CREATE TEMP TABLE AS](bug-timescaledb-temporary-table.md)
- [A new password, or a database's name, broke the tools' login](bug-tool-login.md)
- [Commands failed after `DROP EXTENSION lakeshared`](bug-tools-need-extension.md)
- [Commands and health checks needed the database `postgres`](bug-tools-need-postgres-database.md)
- [Health checks and commands ran users' functions as the superuser](bug-tools-run-user-code.md)
- [A large top-N fails at the memory limit instead of spilling](bug-top-n-does-not-spill.md)
- [A transient refusal lets one statement choose different rows among ties](bug-transient-refusal-choice.md)
- [A scan omitted the stripes that VACUUM truncated after its snapshot](bug-truncated-stripe-floor.md)
- [Two tests waited for a truncation that `VACUUM` never makes](bug-truncation-wait-in-tests.md)
- [Waits on the writer without a bound or cancellation](bug-unbounded-writer-waits.md)
- [Plans and wide tables exhausted the nodes' memory](bug-unbudgeted-memory.md)
- [Some messages ran user code on a reader without a statement's checks](bug-unchecked-reader-messages.md)
- [The undo recipes committed a part of the rows](bug-undo-partial-rows.md)
- [The recipe for `DROP TABLE` restored a partitioned table empty](bug-undo-partitioned-table.md)
- [A writer with a longer `log.lease` than the log nodes outlived its lease](bug-unequal-lease.md)
- [Some objects were never deleted](bug-unfreed-objects.md)
- [A join whose selective key is not hashed takes quadratic time](bug-unhashed-join-key.md)
- [Planning many subqueries took quadratic time](bug-union-planning-time.md)
- [Stops and resignations emptied unlogged tables](bug-unlogged-rows-lost-at-stop.md)
- [An unprepared query on a reader failed with `0A000` during DDL](bug-unnamed-statement-ddl.md)
- [`lost+found` in a tablespace made a clean stop lose unlogged tables](bug-unreadable-tablespace-entry.md)
- [Damaged log segments stayed unrepaired](bug-unscrubbed-segments.md)
- [A join whose rows cannot spill failed under default settings](bug-unspillable-rows.md)
- [A term that nobody won stopped a running writer](bug-unwon-term.md)
- [`set-log-members` accepted members of which no majority could take WAL](bug-unwritable-target-majority.md)
- [An aborted `ALTER TABLE` of 0.1.0 reached new images](bug-upgraded-aborted-descriptor.md)
- [A rename after the upgrade changed an Iceberg field ID](bug-upgraded-field-ids.md)
- [Images lacked a column that was added before the upgrade](bug-upgraded-image-columns.md)
- [An expiry removed the highest LSN that 0.1.0 had published](bug-upgraded-snapshot-order.md)
- [A backlog was never published over a slow link](bug-upload-livelock.md)
- [A clean stop outlasted `writer.shutdown_timeout`](bug-upload-outlasts-stop.md)
- [Status 404 for an upload emptied unlogged tables](bug-upload-status-404.md)
- [Users' settings, names and passwords broke commands](bug-user-settings-break-tools.md)
- [After a crash, autovacuum ignored a table of mostly dead rows](bug-vacuum-after-purge.md)
- [`verify` discarded the problems that it had found](bug-verify-discarded-problems.md)
- [`verify` reported a database that was dropped while it ran](bug-verify-dropped-database.md)
- [`verify` reported a database that was dropped by force](bug-verify-forced-drop.md)
- [`verify` passed unreadable snapshots and branches, and failed intact clusters](bug-verify-snapshots-and-branches.md)
- [`verify` failed on an intact cluster](bug-verify-swapped-names.md)
- [verify needed PL/pgSQL](bug-verify-without-plpgsql.md)
- [A view's `ORDER BY` was dropped](bug-view-order.md)
- [Volatile functions ran for other rows than in PostgreSQL](bug-volatile-functions.md)
- [A vote outlasted the writer's shorter lease](bug-vote-lease.md)
- [Sessions hung behind a process that waited for the log](bug-waits-without-majority.md)
- [A read of a warm stripe waited for the object store](bug-warm-stripe.md)
- [A load of a wide table made all scans time out](bug-wide-load.md)
- [A window `count` of a constant row ignored its `FILTER`](bug-window-filter.md)
- [A write failed with the scan node of its subquery](bug-write-subquery-scans.md)
- [A join with `XMLTABLE` failed during planning](bug-xmltable-local-input.md)
- [Settings of 0 were accepted](bug-zero-settings.md)

# Journal

Each entry records one decision: the problem, the options that were tried, their numbers, and what failed.
Entries describe the code of their time. [The manual](../README.md#documentation) describes the present.

## Log and writer

- [Keeping local state across a clean stop](clean-stop.md)
- [Why scans raised the commit p99](commit-isolation.md)
- [Commit latency and wake-ups](commit-latency.md)
- [Making commits visible in WAL order](commit-order.md)
- [Commit throughput](commit-throughput.md)
- [The log node's commit path](log-commit-path.md)
- [Checking the consensus code itself](log-model-checking.md)
- [Log nodes on saturated CPUs](log-overload.md)
- [What a restarted log node may claim](log-restarts.md)
- [TLS between nodes](node-tls.md)
- [Threads, shards and the query engine](process-model.md)
- [Replication slots that survive the writer](replication-slots.md)
- [Filtering WAL by shard](wal-filtering.md)
- [Prewarming a new writer](writer-prewarm.md)
- [Starting a writer without redo](writer-start.md)

## Pages and storage

- [The unit between WAL, log files and scans](block-changes.md)
- [Bulk reads through storage nodes](bulk-reads.md)
- [Rebuilding an evicted page from the WAL](evicted-pages.md)
- [WAL of the index types without full redo](index-wal.md)
- [Metadata at 2 TB](large-metadata.md)
- [Native redo, and how it is checked](native-redo.md)
- [Conditional writes, garbage collection and log files](object-protocols.md)
- [Adding and removing nodes online](online-placement.md)
- [Page reads on the writer](page-reads.md)
- [Encoding heap pages as Parquet](parquet-encoding.md)
- [Serving pages from objects as stored](storage-cache.md)
- [Latency while storage nodes fail](storage-failover.md)
- [Publication, imaging and ownership of a shard](storage-publication.md)
- [How a storage node serves pages](storage-read-path.md)

## Planning

- [What a pushed-down plan may assume](catalog-facts-and-guards.md)
- [Collations, patterns and other orders on scan nodes](collations.md)
- [Choosing between pages and scan nodes](plan-choice.md)
- [Pushing down more of what analysts write](pushdown-coverage.md)
- [Keeping pushed-down expressions exact](pushdown-exactness.md)
- [Where pushdown enters the planner](pushdown-planning.md)
- [Whole queries on scan nodes](pushdown-subqueries.md)

## Readers and moving data

- [Compatibility with PostgreSQL's clients and extensions](compatibility.md)
- [Iceberg snapshots](iceberg.md)
- [Readers without page redo](readers.md)
- [Restore from the object store alone](restore.md)
- [Temporary tables on readers](reader-temp-tables.md)

## Scans and the engine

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
- [Build sides without a sort, and why no key index is kept](join-builds.md)
- [Join tables](join-tables.md)
- [Joins that exceed the memory, and range joins](join-passes.md)
- [What TPC-H showed about the operators](tpch-operators.md)
- [Small inputs from PostgreSQL, and other missing shapes](local-inputs.md)
- [Query memory: grants, revocation and the allocator](memory-grants.md)
- [Preempting operators, and the order of queries](query-scheduling.md)
- [Scaling out across machines](scale-out.md)
- [What a scan node does under overload](scan-admission.md)
- [Loads that outlast retention, and loads of many partitions](scan-loads.md)
- [Where a scan node keeps table data](scan-memory.md)
- [Which scan nodes run a query](scan-placement.md)
- [Calls between scan nodes, and one coordinator](scan-rpc.md)
- [How a scan node decides which rows are visible](scan-visibility.md)
- [The latency of selective queries](selective-latency.md)
- [Windows, sorts, percentiles and set operations on scan nodes](window-operators.md)

## Testing and measurements

- [The analyst mix, and how its answers are checked](analyst-mix.md)
- [Component figures from a loaded machine](component-figures.md)
- [The long differential run with nested queries](differential-run.md)
- [Testing PostgreSQL's features on both scan paths](feature-testing.md)
- [The first working version](first-working-version.md)
- [Checking the guarantees from client histories](history-checker.md)
- [Faults of similar systems, and the tests for them](known-faults.md)
- [Figures of release 0.1.0](release-figures.md)

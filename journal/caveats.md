# The caveats of release 0.1.0

A model listed the 52 caveats in that release's documents, and compared them with the [guarantees](../docs/guarantees.md).
Each is settled here, from the current documents, code and tests:

- **Fixed:** the behavior is gone, and so is its caveat.
- **Limit:** it remains and breaks no promise, for the given reason.
- **Open:** it is among the README's [known issues](../README.md#known-issues).

| Area | Caveat | State | Reason |
|---|---|---|---|
| Log | No election after restarts while one member is down | Open | Commits survive, but are unavailable. A node cannot tell its intact disk from an old one |
| Log | `log.trust_unverified_nodes` can lose commits | Limit | It is off by default, and exists to accept that risk |
| Log | A damaged node must catch up before the next is damaged | Limit | Otherwise a majority has failed, and the promise covers a minority |
| Log | A damaged oldest segment is never refetched | Fixed | [Entry](bug-unscrubbed-segments.md) |
| Log | One large WAL record expires the lease | Fixed | [Entry](bug-large-record-lease.md). Only a record that blocks the log for 60 s still does |
| Log | Busy subscribers expire the lease | Fixed | Subscriptions are [limited](../docs/internals/log.md), and renewals have their own session. It did not reproduce in one later run |
| Log | A starting writer holds the lease without a timeout | Fixed | [PostgreSQL's start](bug-stalled-start-holds-lease.md), and [the steps before it](bug-start-without-storage-holds-lease.md) |
| Log | Freshness assumes bounded clock rates and an equal `log.lease` | Limit | Every lease assumes clock rates. Unequal settings allowed stale reads, and [are fixed](bug-unequal-lease.md) |
| Log | A log node needs the object store to start | Limit | That is how it learns its term after losing its disk. It costs time, and no commit |
| Writer | A backend that stalls in a WAL insertion causes a failover, and one that stalls in a commit delays later ones | Limit | The failover now [comes only after 60 s](bug-large-record-lease.md). The delay follows from snapshots being prefixes of the log, and waiting clients [get an error](bug-unbounded-writer-waits.md) |
| Writer | A bulk transaction waits without a timeout | Fixed | [Entry](bug-unbounded-writer-waits.md) |
| Writer | Without a majority, a written `COMMIT` gets 08007 and keeps its locks | Limit | The record can be on a majority, so neither outcome may be reported. It is never acknowledged, and `pg_xact_status` [resolves it](bug-reused-xids.md) |
| Writer | A page read under a buffer lock cannot be cancelled | Fixed | On [the writer](bug-unbounded-writer-waits.md) and on [readers](bug-reader-locked-page-read.md) |
| Writer | A restart loses replication slots | Fixed | [Entry](replication-slots.md) |
| Writer | A clean stop loses unlogged rows, `ALTER SYSTEM` values and statistics | Fixed | [Entry](clean-stop.md) |
| Writer | Extensions that bypass WAL or the storage manager do not work, and custom resource managers keep only their pages | Limit | Neither is table data that the log holds. [Compatibility](../docs/compatibility.md) lists the tested extensions |
| Writer | The descriptor of an aborted `ALTER TABLE` stays the newest | Fixed | [Entry](bug-aborted-alter-in-images.md), and [for descriptors that 0.1.0 left](bug-upgraded-aborted-descriptor.md) |
| Writer | A crashed transaction's relation stays in storage, and blocks `DROP TABLESPACE` | Fixed | [Entry](crashed-transactions.md). Those that 0.1.0 left stay, as such files do in PostgreSQL |
| Storage | A record that cannot be applied stops both followers | Limit | Skipping it would give wrong pages. The known cause, damaged local WAL, [is fixed](bug-damaged-local-wal.md) |
| Storage | A malformed Parquet file with a recomputed checksum can exhaust memory | Limit | That takes deliberate writes to the bucket, which could as well delete the data |
| Storage | Other Parquet readers see TOAST values and some special values as null, and stripes have different LSNs | Limit | Scans are exact, and `_ls_overflow` marks such rows. Other engines get one LSN and exact values, or a refusal, from [Iceberg](../docs/iceberg.md) |
| Storage | An idle cluster keeps a dropped file until the next record | Fixed | [Entry](bug-idle-cluster-keeps-files.md) |
| Storage | Files of a failed job stay until the next generation, and the term history is never pruned | Limit | The files [are fixed](bug-unfreed-objects.md). The history takes about 20 bytes for each election |
| Storage | Object count and memory were still rising after an hour of hot rows | Open | Unproven. There has been no longer run |
| Scans | Memory limits exclude loading images and allocator retention, and storage caches can exceed their size | Limit | Freed memory now returns to the kernel, and the disk cache has a plan within its size. Loading images stay outside the limit; a node that is lost costs only time |
| Scans | A scan can raise an error that pages do not, or omit one | Open | [Entry](bug-errors-depend-on-plan.md) |
| Scans | Float sums, and the representative of equal values, vary | Limit | They depend on row order, and vary among PostgreSQL's own plans. `numeric` totals are exact. That two scans of one statement can choose different tied rows is a separate known issue |
| Scans | A query fails if its coordinator is lost after the first row | Limit | Scans may be refused. It never returns a partial result as complete |
| Scans | Overload fails a query with 53000, and idle cursors keep admission memory | Limit | Scans may be refused, and the row path would move the load to PostgreSQL. [Workloads](../docs/workloads.md) has the limits of each role |
| Scans | The writer's page reads have no priority, and refused scans run on pages | Limit | Readers' requests now have their own, low-priority pool. The row path is exact, and a reader keeps it off the writer |
| Readers | A scan can fail if its table is truncated or dropped, or a pin expires | Limit | These are errors, never wrong rows. A pin expires only if its node cannot renew it, and compaction respects it until then |
| Readers | A procedure keeps its LSN after `COMMIT` | Fixed | [Entry](bug-procedure-freshness.md) |
| Readers | A `READ COMMITTED` cursor resolves names in newer catalogs, and can get a needless 40001 | Limit | PostgreSQL resolves names in the same way. The rows are those of one LSN, or [the statement fails](bug-cursor-after-ddl.md) |
| Readers | `as_of` works only on readers and within bounded history | Limit | Retention is a setting, and an LSN outside it is an error |
| Readers | Any narrowing of access denies all earlier LSNs | Fixed | `as_of` needs a [grant](../docs/readers.md#privileges) instead |
| Readers | Revocations do not reach an open transaction, and dropped objects stay readable under `as_of` | Fixed | They apply to its next statement. Only roles with that grant read the past |
| Readers | An idle transaction retains files and memory, and a full disk restarts PostgreSQL | Limit | Long scans are promised their files. `transaction_timeout` bounds it, and a reader's disk has nothing durable |
| Tools | A restore without the source's writer omits unpublished commits | Limit | Only if its log majority refuses connections too, and it warns. Otherwise it includes them or refuses |
| Tools | A restored cluster consumes its source's slots | Fixed | Its [subscriptions](../docs/restore.md#subscriptions) are disabled and have no slot |
| Tools | `iceberg expire` fails a client that still reads the snapshot | Limit | The operator asks for it, and `--min-age` leaves time. Compaction never deletes such files |
| Tools | `verify` repairs nothing | Limit | The object store is the durable copy, and is assumed to lose nothing |
| Tools | An upgrade, or a new `cluster_secret` or `log.lease`, stops all nodes | Limit | No promise covers rolling changes, and the stop loses nothing |
| Security | An Iceberg snapshot exposes the images that it reuses | Limit | The operator grants that access to the bucket. A table with an excluded column now reuses none |
| Security | Access rules are fixed, and an import drops `pg_hba.conf` | Fixed | `hba_file` sets them, and an import [keeps them](bug-lost-access-rules.md). `postgres` is still made a superuser, because the tools need one |
| Security | `cluster.toml` or a superuser gives full access, and metrics need no login | Limit | The nodes are one trust domain, as PostgreSQL's processes are. Metrics have no table data |
| Security | As root, a node can run a copy of PostgreSQL in `/tmp` | Limit | The node creates that directory itself, owned by root, and fails if another process creates it first |
| Speed | 300 scan clients raise the commit p99 | Open | The target is missed |
| Speed | Short scans miss their targets beside large joins | Open | Selective scans still miss theirs |
| Speed | 40,000 commits a second have not run on 2 TB | Open | Unproven |
| Speed | The commit rate recovers slowly after a failover or with cold caches | Limit | Failures may cost time. [Benchmarks](component-benchmarks.md) has the figures |
| Coverage | No physical backups or standbys; some languages and authentication methods are not built | Limit | Each is refused with an error. Restore and readers replace the first two |
| Coverage | Amazon S3, Spark, Trino and several kinds of fault are untested | Limit | No failure is known. The random faults now cover five log nodes, their replacement, DDL and two-phase commit. [The rest](../docs/guarantees.md) is listed |

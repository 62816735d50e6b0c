# Contradictions between the documents

A model that listed the documents' promises found twenty pairs of sentences that disagreed. Each was compared with the code,
and the full data directory also with a running cluster. Where the code misses the stronger sentence, that sentence stays, and
the README lists the bug.

| Subject | One page said | Another said | Settled |
|---|---|---|---|
| Exact results | A scan has PostgreSQL's digits and errors | Float digits and errors can differ | Float sums follow the row order, as in a parallel plan, which the README now says. [Errors](bug-errors-depend-on-plan.md) are a bug |
| Commit latency | Scans do not slow the application | They raise the commit p99 | The promise stays, and is stated as missed |
| Restart after losing nodes | A log majority loses nothing | The election needs all members | Both hold. The restore page now says to start lost members with empty disks |
| Procedures on readers | Each statement is fresh | The LSN stays after `COMMIT` | [Fixed in the code](bug-procedure-freshness.md) |
| `as_of` | It needs only an LSN within retention | It needs a grant, and history can be shorter | The guarantee now lists both. Each ends in an error |
| No scan node is ready | `auto` and `prefer` take the row path | Only `auto` does | The executor distinguishes only `require`. Corrected the second |
| A slow load | A scan waits while it makes progress | `scan.freshness_timeout` bounds it | Progress restarts the timeout. Corrected the second |
| `require` | The row path is an error | Some situations take it | The table in `docs/sql.md` is right. The other pages now refer to it |
| `DROP` during a scan | Nothing disturbs a scan | A reader's scan can fail | Each shard takes its segments separately, and can refuse before that. Corrected the first |
| A slow upload | It delays no scan | A rewritten table needs its images | No scan waits; that table is read from pages. Completed the first |
| `flush --image` | Parquet alone holds the tables | TOAST values appear as null | They are in page images, and in Iceberg snapshots. Corrected the first |
| A log segment's version | An unknown one is refused | It counts as damage | The term history has the version that is refused. Completed the first |
| Replaced files | They last about twice `retention` | An idle cluster keeps them | The first stays. The second was [a bug](bug-idle-cluster-keeps-files.md) |
| Checksums | They precede all parsing | Columns are decoded from ranges | Ranges have their own checksums, which the page now describes |
| Policies | They precede all conditions | A condition without columns precedes them | It reads no row, and PostgreSQL does the same. Completed the first |
| `log.lease` | No failover is faster | One took under 0.9 s | A launcher releases the lease. Corrected the first |
| A full data directory | The node refuses to start | It waits, or keeps serving | Only a new directory is refused. All five roles started on a full existing one. Corrected the first |
| 40,000 commits a second | It is extrapolated | It was measured | It was measured on one machine with a smaller ledger. Corrected the first |
| Readers and the writer | They hold nothing back | They share storage nodes | They block neither `VACUUM` nor DDL. The first now says both |
| Relations of crashed transactions | They stay, as in PostgreSQL | No operator can remove them | [Fixed in the code](crashed-transactions.md), with two exceptions that `docs/internals/writer.md` names |
| Dumps, from a later tester (a model) | They restore into stock PostgreSQL | Grant access to `lakeshared.scans` | `pg_dump` dumps such grants for every extension. Both pages now say so |

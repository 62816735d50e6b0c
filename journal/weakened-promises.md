# Promises that were weakened between f88bc2b and d61702b

A model listed the sentences of the manual that became weaker. Another traced them with `git log -S` and this journal, and asked why.
A promise that was weakened because a run failed must be restored by fixing the system. "Reproduced" below means on a running cluster; the rest is by reading.

## Weakened because a run failed

| Promise | The run, and what the manual said after it | State | Direction |
|---|---|---|---|
| A stopped writer hands over at once | A fault run timed out while a stopping writer kept its lease through an outage of the object store. 3f4e983 made that a known issue | [Fixed](bug-unlogged-rows-lost-at-stop.md): with a standby, the writer serves until it can upload. An outage that begins during the stop still keeps the lease for `writer.shutdown_timeout` | The remainder is the price of keeping unlogged rows |
| The memory settings bound a scan node | [1,000 idle cursors](memory-grants.md) exceeded the query limit. Since f587a07, enough cursors may exceed it, and their bitmaps and 256 MiB of function results are outside every limit | The number of cursors is [bounded](bug-cursor-memory.md). The rest is open; `docs/internals/scheduler.md` and `expressions.md` still say so | Count bitmaps and function results as retained memory |
| `flush --image` rewrites every changed stripe | It [timed out on 188 GB](storage-failover.md). Since f587a07, the manual says to repeat it | [Fixed](bug-flush-image-timeout.md): it fails only if a shard makes no progress | |
| A replaced file stays for about twice `retention` | In [the hour](main-job-hour.md), the bucket grew by 100 bytes a payment with 10 s of retention. 5d09248 made that a known issue | [No leak](bug-bucket-growth.md): the growth is log files, which have a tested bound | |
| A dump does not mention the extension | A tester's restore into stock PostgreSQL failed after a grant. 630e4b5 weakened the sentence | [Fixed](bug-monitoring-grant-in-dump.md) for the release's `pg_dump`. Open for any other, with an expected failure | None is known that does not lose the grants in a restore into Lakeshared |

None of the open ones had a small and safe fix.

## Corrected to match the code

In 630e4b5, [a comparison of the pages](document-contradictions.md) replaced these sentences. No run had failed, but the product misses the first two as they were.

| Was | Is | Direction |
|---|---|---|
| With a surviving log majority, a restart loses nothing | That holds, but the election needs every member | A known issue. A node could prove its disk current by a clean stop that it records in the bucket |
| Nothing after a scan's start disturbs it | A shard that has dropped the table by then refuses the scan. That is an error, never a wrong row | Keep a dropped table while a reader's hold is below the drop |
| A node refuses a full data directory | Only a new one. In an existing one it waits, which is better | |
| Readers hold nothing back on the writer | They block neither `VACUUM` nor DDL, and share storage and scan nodes | |
| After `flush --image`, Parquet alone holds the tables | TOAST values are in page images, as they always were | |

## Changed for speed or pushdown

| Change | Commit or entry |
|---|---|
| Scans are fast and do not slow the application: stated as missed | f587a07, 5d09248 |
| Joins and sorts over sorted views, joins on a false constant, some group keys and some subqueries below `OR` run in PostgreSQL. Pushing them down had given wrong results | d2004b5, 0e8bcf2 |
| Errors are masks instead of a reason for the row path, also under row security | fa1fc6b |
| A comparison that cannot fail precedes a policy's subquery | 0bbc277 |
| Scan nodes read TOAST values from storage nodes, where they had refused the query | [Function processes](function-processes.md) |
| Scan nodes load stripes on demand: an updated row takes 60 bytes instead of 40, `lakeshared.tables` omits closed stripes, and uncached columns need the object store. A pin replaces the copy of an image in use | 4feb23d, 19cf601, [loads](scan-loads.md) |
| Cheap queries go first instead of by arrival, and a cursor keeps threads | [Scheduling](query-scheduling.md) |
| A cache plan replaces the ten minutes for which a stripe stayed warm | [Storage cache](storage-cache.md) |
| Long keys are compared by their BLAKE3 digests, so that they fit in memory | 5d77fc5 |

## Restricted for safety

| Restriction | Prevents |
|---|---|
| `58000` where pages could contradict an earlier choice among rows, and more cases in which `require` reads pages | Wrong results |
| `53000` for a full spill space or a role's limit, also in `auto` (reproduced for the spill space). Rows that cannot spill [take the row path again](bug-unspillable-rows.md) | Overload moving to PostgreSQL |
| `as_of` needs a grant. After access narrows, a reader's transaction uses the newest catalogs and can fail with `40001`. Only the bootstrap superuser continues without a writer | Reads with revoked access |
| A clean stop keeps the lease while it uploads | Lost unlogged rows |
| Log segments stay for the manifest window, or less on a filling disk | Full log disks, now that `retention` is days |
| Parquet has [at most 8 KiB of defaults](bug-large-column-default.md) for a table | Storage nodes exhausting their memory |
| Iceberg refuses some types and schema changes, and field IDs can differ from `attnum` | Wrong [filters](bug-iceberg-filters.md) and [columns](bug-iceberg-field-ids.md) in other engines |
| An import refuses unknown [access rules](bug-lost-access-rules.md) or an unknown [configuration directory](bug-import-unknown-configuration.md) | Admitting roles that the source rejected |
| A restore [needs proof or `--to-lsn`](bug-restore-without-proof.md) | Silently omitted commits |
| Zones can make the nodes' shares uneven | Both followers in one zone |

Three more changes take nothing away. Writes stop at 64 GiB unpublished instead of 8, since [layers spill](layer-spill.md). Roles with MD5 passwords can log in. `lakeshared migrate` replaced `cut-over.sql`.

## Promises that the product breaks

The same list had 19 new contradictions between pages. Most were inexact sentences, and are corrected. In these, the stronger sentence stays, and the bug is open.

| Promise | Breaks when | Direction | Expected failure |
|---|---|---|---|
| Only a crash empties unlogged tables | The writer is stopped without a log majority. The streamer gives up after `writer.majority_timeout`, so there is no shutdown checkpoint, and `local stop` still succeeds. Reproduced | Postpone the stop until `writer.shutdown_timeout`, as for a failing upload. Or flush the unlogged buffers without WAL, and keep the files for this node's next start if no other writer has taken over | `test_stop_without_a_log_majority_keeps_unlogged_rows` |
| One query cannot fail another | A query needs the memory of an idle cursor's join, and the rest of that cursor's result exceeds the spill space. Reproduced with small limits | [Fixed](bug-cursor-memory.md) since | `test_query_that_needs_memory_fails_no_cursor_of_another_session` |
| A row that the query excludes never fails it | A local input's filter fails for a row without a join partner. Reproduced in `prefer`; PostgreSQL's own hash join fails too, and its nested loop does not | Send the input without that filter, and mask it on scan nodes if they can evaluate it | `test_row_of_a_local_input_that_the_join_excludes_raises_no_error` |

The README already lists the others: the election after restarts, the waits of `FETCH` and `COMMIT` in a log outage, and scans that slow commits.

# Columnar scans in statements and transactions that write

**Problem.** A transaction that held `RowExclusiveLock` on a table read it from pages, and so did every table of an `UPDATE`, a `DELETE`
or a `MERGE`. The figures are CPU times from `python -m bench.constructs`, with 5 million payments, on a busy machine. The old
ones are from one build and the new ones from two, not alternated.

| Statement | Before | After | Near equivalent |
|---|---|---|---|
| An aggregate after the transaction has updated about 1,000 rows | 1,370 to 1,723 ms | 40 to 47 ms | 17 to 27 ms |
| `UPDATE ... WHERE NOT EXISTS` | 2,477 ms | 157 to 167 ms | 37 to 63 ms |
| `DELETE ... WHERE EXISTS` | 933 ms | 17 to 37 ms | 17 to 30 ms |
| `MERGE` from an aggregate | 230 to 380 ms | 200 to 210 ms | 120 to 173 ms |

## Own writes

| Option | Assessment |
|---|---|
| Scan nodes take a snapshot of an LSN, XIDs and a command ID | Not built. The WAL has only the backend's private combo ID for a row that one transaction inserts and deletes. Each scan would also wait for a quorum to flush the transaction's WAL |
| Send all rows of the changed pages | Not built. Scattered updates would send a page of rows for each change |
| **Send the difference** | Chosen. A hook records the changed blocks, and PostgreSQL's visibility test on those pages gives the inserted rows and the deleted addresses |

The chosen design needs no state on scan nodes, and savepoints, cursors and function snapshots are PostgreSQL's own. Its cost is linear in
the transaction's changes for each scan, so it ends at a million row versions. For more, the first option remains: the writer would map a
command ID to the WAL position at which that command began, and scan nodes would apply the pending rows of the live subtransactions below it.

## Inputs of modifications

The scan returns `ctid`, `tableoid` and the whole rows of subqueries, which PostgreSQL needs for a recheck. The recheck runs the row
path, since only PostgreSQL's scan nodes accept its substituted rows.

- PostgreSQL rechecks a semi join against the one inner row that matched. Evaluating `EXISTS` again would change more rows than it does. So
  such a join keeps the first inner row of each key, and returns its address.
- Rows are sorted by address, or two batch statements could lock in opposite orders. The order also lets the writer prefetch.
- A plan node that sorts above the projection was rejected: a volatile function in `SET` would no longer see the earlier rows' updates.
- The writer spools the result. Otherwise a statement of an hour would hold a scan node's memory, and fail with it.

**Wrong guess.** Scan nodes first wrote the header of a composite datum themselves, from its type and modifier. PostgreSQL 17.12 also
stores the type's version there, and rejected those rows. The writer now sends a header that PostgreSQL has formed.

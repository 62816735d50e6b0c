# Temporary tables on readers

## Problem

Analysts keep intermediate results in temporary tables. Without them on readers, they connect to the writer. A temporary
table's pages are already private and unlogged, but PostgreSQL also needs three shared things for it: catalog rows, XIDs and OIDs.

## Options

Only the chosen ones were built. The others were rejected from reading PostgreSQL's source, unmeasured.

| Catalog rows | Result |
|---|---|
| Run the DDL on the writer | Each `CREATE` is a durable commit that bloats the application's catalogs, and the table does not exist at an earlier LSN |
| Copy catalog pages on write, for each backend | A copied index page hides the writer's later DDL, and disagrees with its neighbours after a split |
| Named tuple stores, as for a trigger's transition tables | No indexes, constraints, statistics or rollback. Each statement type would be written again |
| A second, temporary heap with indexes for each catalog | It needs relation cache entries that no catalog describes, and about 60 files for a session's first table |
| Rows in backend memory, which each catalog scan returns after the shared rows | Chosen. PostgreSQL's DDL runs unchanged. Private rows only add, so there is nothing to merge when the view moves |

| XIDs | Result |
|---|---|
| Ask the writer | A round trip for each transaction, and an open one holds back vacuum |
| A range that the writer does not use now | The writer covers 2^30 XIDs in 7 hours at 40,000 commits a second, so a long session would collide |
| A table access method with an undo log | Index builds, TOAST and `heap_getnext` assume the heap |
| A counter for each session, where the tuple's buffer tells whose XID it is | Chosen. The heap's visibility code is unchanged, and only its four status lookups are redirected |

OIDs cannot be told apart by location, because one cache holds both kinds. The writer skips a range of 2^28 instead. It is below 2^31
for clients that parse an OID as a signed integer.

## Details that needed a decision

- **Multixacts.** A row that is locked and then updated in a subtransaction needs one. A private lock excludes nobody, so it is dropped.
- **Composite types.** The writer refuses to alter a type that a table stores, but does not know a reader's tables. Such columns are
  refused at the one point that sees them all, the insertion into `pg_depend`.
- **Catalog queries.** Merging private rows into index scans would need their order, array keys and bitmaps. The planner instead scans a
  catalog with private rows sequentially. Cache lookups still use the indexes.
- **Session end.** PostgreSQL drops the tables in a transaction, which fails once an idle session's view has left retention. The
  reader unlinks the files from its private `pg_class` rows.

## Checks

`tests/test_readers_temp_tables.py` runs random statements on the writer and on a reader, and compares each outcome. Fifteen seeds of
1,500 statements had no difference. A seeded bug in the abort of subtransactions failed all three seeds of the test.
Twenty-five scripts of PostgreSQL's regression suite ran once on a reader, with `pg_temp` first in
`search_path`, without a crash or an unexpected internal error. Their rows were not compared.

## Wrong guesses

- PostgreSQL's check for a used OID did not protect imported objects in the private range. After one was dropped, a temporary table
  could take its OID, and then returned its rows under `as_of`. Entering an earlier view now checks for such a pair.
- With `wal_level = logical`, each command logs its invalidations, even in a transaction without an XID.
- An attribute's version is the WAL insert position, which never advances on a reader. It now comes from a counter.
- `COPY FROM` into a temporary table is allowed in a read-only transaction, but has a separate check for recovery.
- Redirecting the heap's status lookups missed `verify_heapam` and `pgrowlocks`, which have their own. A search of `contrib/` for the same kind also found
  three callers of `heap_getnext` that use the scan's buffer, which a private catalog row lacks. Those could crash the server.

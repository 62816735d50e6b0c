# Reading an LSN whose transaction status the reader lacks

## Problem

A reader decided visibility from PostgreSQL's CLOG and a table of end LSNs, which it rebuilt from the log nodes' WAL. So `as_of`
ended at a CLOG truncation or a rewrite of `pg_class` before its start, after 2^30 transactions (7 hours at peak), and wherever the log was trimmed.

## Options

| Option | Verdict |
|---|---|
| Hooks that redirect CLOG and multixact lookups to an old state | Needs patches in each lookup and its caches, and a state in the reader's memory for each LSN. Not built |
| A PostgreSQL server for each old LSN | `SET` could no longer move a session. Not built |
| Storage nodes write each tuple's visibility into its hint bits | Chosen. It needs no patch, and an XID's epoch no longer matters |

A committed deletion gets the frozen XID as its `xmax`. That is also the `xmin` of its frozen successor, so HOT chains stay linked.
Such a page is right for one LSN only, so it has a buffer tag of its own. The reader's replay of the retained log is deleted.

## The first statement

`python -m bench.history --rows 1000000` empties every cache, and reads at a time before a `VACUUM FULL` of the whole database. Requests to the
object store take 30 to 100 ms. The machine was busy.

| | First point read, three runs | A distant key afterwards |
|---|---|---|
| Pages on demand | 8.7, 8.8 and 9.1 s | 0.2 to 0.5 s |
| Every shard prefetches its catalogs when the LSN is opened | 1.6, 1.6 and 1.7 s | 0.3 to 0.4 s |

The session makes 99 round trips to storage in turn, nearly all for catalogs. The state at a peak load has up to 16 MiB of changes
to replay, which this run lacks.

## A regression

Refusing an expired LSN first took three requests to the object store, to rule out a named snapshot. A test that searches for the oldest
readable LSN then never caught up with the horizon. A session now remembers the horizon, and the snapshots' LSNs for a second.

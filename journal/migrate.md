# Moving a running database in

## Problem

The manual had a recipe of five commands and a SQL script. It left out roles, large objects, unlogged tables and materialized
views, compared nothing, and let `FOR ALL TABLES` break updates of keyless tables on the source.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Who copies | The subscription's workers for small tables, and the command for [large ones](#large-tables) | Only workers: they need no running command, but each table gets one |
| Where the state is | The catalogs. The subscription is created in the schema's transaction, and renamed in the cut-over's last one | A state file can disagree with the servers after a crash |
| How it connects | The release's `psql` and `pg_dump` | The Rust client reads `sslmode` and other options differently from the libpq in the subscription |
| How writes stop | The source database becomes read-only, earlier sessions must end, and [its tables are locked](bug-migrate-cut-over-losses.md) | Terminating sessions would make a mistaken command an outage |
| How DDL is noticed | A hash of the source's schema dump at the start | Dumps of the two servers differ between major versions |

## Large tables

With one worker for each table, a single large table set the duration. `python -m bench.migrate` copies 5 million rows with a primary key, on a busy 32-core machine:

| Method | Seconds, three alternating runs |
|---|---|
| `pg_dump \| psql`, which builds the index afterwards | 14.3, 16.1, 11.7 |
| One worker (`--jobs 0`) | 26.1, 17.3, 17.1 |
| Eight sessions with block ranges | 6.7, 6.2, 6.7 |

With the subscription's own snapshot, an interruption would restart every table. So each attempt takes the snapshot of a temporary slot, and enters a complete table in `pg_subscription_rel` as
synchronized up to that slot's LSN, as a worker does. The apply worker then skips its earlier changes.

Each range commits by itself, which gives three ways to duplicate rows:

| Cause | Prevention |
|---|---|
| The next command, also one with `--no-wait`, copies a partial table again | Before it enables the subscription, it empties each table that is not entered |
| A killed command's `psql` commits its range after that | A range checks that its command still holds an advisory lock, and the next command terminates the ranges that have passed that check |
| `VACUUM FULL` moves rows between two ranges | The snapshot's session locks the tables |

## Not done

Indexes are in place during the copy. Tables that are added after the first `start` get one worker each.

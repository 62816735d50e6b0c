# Moving a running database in

## Problem

The manual had a recipe of five commands and a SQL script. It left out roles, large objects, unlogged tables and materialized
views, compared nothing, and let `FOR ALL TABLES` break updates of keyless tables on the source.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Who copies | The subscription's table workers. They resume after a writer's crash, and the command need not stay alive | `COPY` of block ranges from an exported snapshot is parallel within a table, but a lost snapshot restarts every table |
| Where the state is | The catalogs. The subscription is created in the schema's transaction, and renamed in the cut-over's last one | A state file can disagree with the servers after a crash |
| How it connects | The release's `psql` and `pg_dump` | The Rust client reads `sslmode` and other options differently from the libpq in the subscription |
| How writes stop | The source database becomes read-only, and earlier sessions must end | Terminating sessions would make a mistaken command an outage |
| How DDL is noticed | A hash of the source's schema dump at the start | Dumps of the two servers differ between major versions |

## Not done

One table is copied by one worker, with its indexes in place, so a single large table sets the duration. The speed was not measured.

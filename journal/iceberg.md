# Iceberg snapshots

## Problem

Outside readers of the Parquet images saw stripes at different LSNs, dead rows, and null for TOAST values.

## Finding the deletes and the tail

| Option | Cost | |
|---|---|---|
| Export every row | 33 s and 45 MiB for 10 million `pgbench_accounts` rows | Kept as the fallback for a stripe |
| List visible `ctid`s in PostgreSQL and compare `xmin` | A page scan of the whole table; wrong if an address and a wrapped XID both repeat | Not built |
| Replay rows and outcomes from log files, and resolve TOAST in Rust | A third implementation of visibility, and no output functions | Not built |
| **Take the touched addresses from log files, delete them all, and fetch them from a reader** | 2.4 s and 12 KiB when nothing changed; 8.9 s and 0.8 MiB with 38,113 tail rows | Chosen |

The chosen way decides no visibility. An address is in the tail if a record touched it after the image, or
the image marks it pending or inexact. PostgreSQL returns whatever is visible there. An aborted delete
costs one needless tail row. The figures are single runs at a load average of 40 to 125.

A reader is required, because it has catalogs and rows at one LSN without locks. On the writer, a partition
could be attached between the locks and the snapshot, and then be truncated.

## Columns

Name mapping needs no change to the images, but it is one property for all snapshots, so it cannot express a
column that is dropped and added again. Images now carry `attnum` as their field ID. The price is that a
partition with other column numbers is copied. Format version 3 has defaults for added columns; version 2 was
chosen for its wider support, so an image older than an `ADD COLUMN ... DEFAULT` is copied.

Images store `jsonb` and arrays as PostgreSQL's bytes. Publishing those would reuse the images and be useless,
so such columns become text and their table is copied. That is the main cost of this design. A text form in the
images would remove it, but storage nodes have no output functions.

An unconstrained `numeric` was first published as text too, and `max(total)` in DuckDB returned '9999.99'
instead of 15900.54. A fixed `decimal(38,18)` would keep the schema stable, but it refuses ordinary results of
`avg`, whose scale is often 20. So one more scan finds the scale, at the price that it can differ between snapshots.

`--exclude-column` first reused the images, which contain the column. It now copies the table.

Images of format version 1 store every decimal in 8 or 16 bytes. The specification's Parquet appendix requires
`INT32` up to 9 digits and the shortest fixed length above 18. PyIceberg accepts both, so no test noticed.
Version 2 follows the specification, and a publication compares each image's physical types with the prescribed ones.

## The version hint

An unconditional PUT followed by a check of the record looked sufficient. It is not: a PUT that timed out can land
after later publications and an expiry. The hint is now replaced by a PUT that is conditional on an ETag read before
the record.

## Garbage collection

A pin at the snapshot's LSN would keep every later version of every table for the snapshot's life. A *hold*
names single files instead. It is written under a pin, and the collector reads holds after pins.

## Libraries

`iceberg` 0.11 has 52 direct dependencies, among them Arrow and Parquet 58 beside our 59. Only two Avro
schemas and one JSON document are needed, so the crate uses `apache-avro` and `serde_json`.

The first files were uncompressed. `apache-avro` then omits `avro.codec`, as Avro allows, and PyIceberg
assumes `gzip` and fails. The files now use deflate.

## Checks beyond the test suite

The `iceberg` crate 0.11 read all 19 snapshots that `tests/test_iceberg.py` leaves, with the expected row counts.
The Java library was not available. In a 70-second run of random updates, deletes, upserts, savepoints, TOAST
values, column changes, vacuums and rewrites, PyIceberg matched PostgreSQL in all 40 snapshots. Six restores to
LSNs of that run, one of them at a WAL segment boundary, matched too and passed `pg_amcheck`.

# Iceberg field IDs were reused for other columns

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

After a table with a dropped column was restored from its dump and published again, a filter on the first
snapshot read another column: 1,000 rows instead of 100.

## Cause

The field ID was the `attnum`, and the record was found by the table's name. PyIceberg binds a filter to the
current schema.

## Fix

The record maps each table OID and `attnum` to a field ID. A table that replaces another takes its IDs by
name, and a new column never gets a used ID. Giving a recreated table only new IDs was rejected, because the
filter would then match no row of the old snapshot.

## Cost

While an ID differs from its `attnum`, the table is copied instead of reusing images. The record has version
2; version 1 is still read, and [matched without an OID](bug-upgraded-field-ids.md) once.

## Test

`test_field_ids_keep_their_columns_when_a_table_is_recreated` in `tests/test_iceberg.py`.

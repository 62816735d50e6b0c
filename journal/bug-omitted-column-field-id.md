# An omitted column lost its Iceberg field ID

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** The first publication after the upgrade or a recreation omitted a column. A later one gave it a new ID, and a filter
on an earlier snapshot returned 0 rows instead of 100. It was a regression of [the field ID fix](bug-iceberg-field-ids.md).

**Cause.** The record knew only published columns, and matched names only at a table's first publication. In a sibling, a new
column took the ID of a dropped one whose values an earlier snapshot's image still held.

**Fix.** `field_ids.rs` states three invariants. The record holds every attribute of each kept or staged snapshot, also the
excluded and dropped ones, and an attribute gets its ID when it is first seen. A publication that would violate an invariant is
refused.

IDs that depend only on the name were rejected: they cannot express a rename, and would copy the table after each drop and
addition of one name. So PyIceberg, which binds a filter to the current schema, sees such a column as null in earlier snapshots.

**Cost.** The record has version 3. Version 1 is still read; no release wrote version 2. A recreated table with a dropped column
is copied until `expire --keep 0`.

**Test.** `random_histories_keep_field_ids_and_time_travel` in `crates/tools/iceberg/src/record/tests.rs`. In one run of 100,000
seeds, with five column names, swapped tables and DDL at every second step, it had 1,663,363 publications and 128,333 refusals.
The last four tests of `tests/test_iceberg.py` use PyIceberg.

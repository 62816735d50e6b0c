# A rename after the upgrade changed an Iceberg field ID

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A table was last published by 0.1.0, and a column was renamed. The next publication changed its field ID from 2 to 3,
and a filter on the earlier snapshot returned 0 rows instead of 100.

**Cause.** A version 1 record has no table OID, so the table counted as recreated and was matched by name.

**Fix.** The names of the images that a snapshot holds contain their relation, which proves that it is the same table. Without
that proof, the IDs must be right for an altered table and for a recreated one, or the publication is refused.

The first fix guessed from numbers and types, and failed if an old name was reused. The second stopped checking once a newer
snapshot had an OID; the property test refuted it at seed 1022, with `--lsn`.

**Cost.** While a snapshot of 0.1.0 is kept that has no image of the table, a renamed or renumbered column is refused. If it has
other images, they can hold dropped columns that it does not list. A new column then gets an ID above 1600, and the table is copied.

**Test.** The four tests of field IDs in `tests/test_format_fixtures.py`, and [the property
test](bug-omitted-column-field-id.md).

# A comparison of records lost the collations of their fields

**Found by.** An independent tester (a model).

**Symptom.** `(old_balance, old_state) < (new_balance, new_state)`, as two record values, failed with `42P22` if a late row was the first to compare the texts.

**Cause.** The parameters that replace the fields in a function process had no collation.

**Fix.** Each parameter has the collation of its argument. A record with a field in a collation that function processes lack is evaluated in PostgreSQL.

**Cost.** Functions of such records are not pushed down.

**Test.** `test_records_are_compared_in_the_collations_of_their_fields`.

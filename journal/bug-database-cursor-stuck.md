# A refused as_of made a cursor on pg_database unusable

**Found by** an independent tester (a model) of readers.

**Symptom.** With an open cursor on `pg_database`, an `as_of` from before `VACUUM FULL pg_database` failed with `40001`, as documented.
After `ROLLBACK TO`, every statement failed in the same way until the transaction ended.

**Cause.** `has_database_at` overwrote the file number in the cache entry that the cursor used. Each later move took that number for a conflict,
and failed before the reset that restores it.

**Fix.** The conflict is raised before the entry changes.

**Cost.** One more listing of the open relations for each check of an `as_of`. Not measured.

**Test.** `test_cursor_on_pg_database_survives_a_refused_position_before_its_rewrite` in `tests/test_readers_as_of.py`.

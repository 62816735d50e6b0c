# A tablespace's location keeps its files after a restart (open)

**Found by** an independent tester (a model) of storage.

**How it showed.** After a restart of the writer, `DROP TABLESPACE` leaves the earlier writer's unlogged files in the location, and
`CREATE TABLESPACE` there fails with `55006`.

**Cause.** A new writer can run on another host, so it keeps each tablespace in a plain directory, and does not know the location.

**Fix.** Not attempted. Deleting files outside the data directory needs proof that no other server uses them.

**Cost.** None.

**Test.** `test_tablespace_location_is_reused_after_a_restart` in `tests/test_clean_stop.py`, an expected failure.

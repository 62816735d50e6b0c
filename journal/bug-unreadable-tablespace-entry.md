# `lost+found` in a tablespace made a clean stop lose unlogged tables

**Found by.** An independent tester (a model).

**Symptom.** A tablespace's location had an entry that the node could not read. After a clean stop, every unlogged table was empty.

**Cause.** The launcher listed the whole location, and any error ended the upload.

**Fix.** It enters only the location's `PG_17_*` directory.

**Not changed.** By reading, an import still copies a source's whole location, and so fails with an error on such an entry.

**Cost.** None.

**Test.** `test_unreadable_entry_in_a_tablespace_location_keeps_unlogged_rows` in `tests/test_clean_stop.py`.

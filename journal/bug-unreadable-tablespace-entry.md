# `lost+found` in a tablespace made a clean stop lose unlogged tables

**Found by.** An independent tester (a model).

**Symptom.** A tablespace's location had an entry that the node could not read. After a clean stop, every unlogged table was empty.

**Cause.** The launcher listed the whole location, and any error ended the upload.

**Fix.** It enters only the location's `PG_17_*` directory. So does an import, which failed on such an entry.

**Cost.** None.

**Test.** `test_unreadable_entry_in_a_tablespace_location_keeps_unlogged_rows` in `tests/test_clean_stop.py`, and
`test_import_skips_unreadable_entries_in_a_tablespace_location` in `tests/test_import.py`.

# A tablespace's location kept its files after a restart

**Found by** an independent tester (a model) of storage.

**How it showed.** After a restart of the writer, `DROP TABLESPACE` left the earlier writer's unlogged files in the location, and
`CREATE TABLESPACE` there failed with `55006`.

**Cause.** A new writer can run on another host, so it keeps each tablespace in a plain directory, and has no link to the location.

**Fix.** Deleting files outside the data directory needs proof that no server uses them. The writer gives the directory an extended attribute with the log's ID and the
tablespace's OID. `CREATE TABLESPACE` removes a directory of the same log whose tablespace no longer exists. A marker file would have kept `DROP TABLESPACE` from removing the directory.

**Cost.** The files stay until the location is used again. A location from an earlier release, or without extended attributes, must still be emptied by hand.

**Test.** `test_tablespace_location_is_reused_after_a_restart` in `tests/test_clean_stop.py`.

# A reader saw uncommitted rows of a table that changed its tablespace

**Found by.** An independent tester (a model) of readers.

**Symptom.** During `BEGIN; ALTER TABLE ... SET TABLESPACE; UPDATE ...`, index scans on a reader returned uncommitted
rows and two versions of a row, or failed with `58030`. After a rollback, the writer reported false unique violations,
as stock PostgreSQL does.

**Cause.** PostgreSQL gives the heap a new file and keeps the index files. Later writes add addresses in the new file to
indexes that everyone else still pairs with the old one. The table lock hides that in stock PostgreSQL, but readers take
none of the writer's locks.

**Fix.** Patch 0010 copies each index to a new file in its own tablespace. Every other command that replaces a heap file
already rebuilds the indexes.

**Cost.** The command also copies and logs the indexes. Not measured.

**Test.** `test_writes_after_a_change_of_tablespace_stay_out_of_the_old_indexes` in `tests/test_readers.py`.

# Many replication origins kept readers from starting

**Found by.** An independent tester (a model).

**Symptom.** After `ALTER SYSTEM` raised the writer's `max_replication_slots`, and 11 origins had progress, each start of a reader ended
with "could not find free replication state".

**Cause.** A reader got the writer's file of origins, but not the writer's `ALTER SYSTEM` values.

**Fix.** A reader starts without that file. It never advanced the positions in it.

**Siblings.** Readers get no slots and no files of prepared transactions. The test also exceeds those limits, and raises the ones that a
stock standby compares.

**Cost.** On a reader, `pg_replication_origin_status` is empty. Before, it showed the positions at the reader's start.

**Test.** `test_reader_starts_with_lower_limits_than_the_writer` in `tests/test_writer_restart.py`.

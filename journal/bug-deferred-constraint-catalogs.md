# COMMIT checks deferred constraints in the current catalogs (open)

**Found by** an independent tester (a model) of the readers.

**Symptom.** Under `as_of`, `COMMIT` fails and rolls back a temporary table's rows if a deferred key's domain was dropped after the LSN, or if a
deferred exclusion constraint calls a SQL function. `SET CONSTRAINTS ALL IMMEDIATE` before `COMMIT` avoids it.

**Cause.** A transaction without a snapshot leaves the earlier view for `COMMIT`.

**Failed attempt.** A write to a table with a deferrable constraint kept the earlier view for `COMMIT`. Another independent tester (a model) showed that
`COMMIT` then failed where it had worked: on a check that a statement without `as_of` had deferred, and on an `ON COMMIT DELETE ROWS` table whose index
is of a newer operator class. One view cannot serve all of `COMMIT`; each deferred check would need the LSN of its statement. The change is undone.

**Tests.** `test_deferred_constraints_use_the_catalogs_of_an_earlier_lsn` is an expected failure.
`test_commit_under_as_of_can_use_objects_that_are_newer_than_its_lsn` fails with the attempt.

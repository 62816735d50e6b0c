# FETCH under as_of needed a writer after a role change

**Found by** an independent tester (a model) of the readers.

**Symptom.** If the log nodes stopped right after an unrelated `CREATE ROLE`, `FETCH` from an `as_of` cursor failed with `57P03`.

**Cause.** After a role change, `FETCH` moves the view to the replay LSN to check the grant on `as_of` again. Since
[an earlier fix](bug-cursor-after-ddl-and-log-outage.md), that move required storage or a writer, even if the check needed only cached pages.

**Fix.** Only a statement that needs a writer anyway waits there. `FETCH`, a named portal and a superuser's transaction with its snapshot do not.

**Cost.** If such a check needs an uncached page whose WAL storage lacks, it waits for that page and can fail with `58030`, as it did before the earlier fix.

**Test.** `test_as_of_cursor_survives_a_log_outage_with_a_role_that_storage_lacks`.

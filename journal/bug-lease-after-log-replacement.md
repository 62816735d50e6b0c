# A switchover emptied unlogged tables after log nodes were replaced

**Found by.** An independent tester (a model) of client histories.

**Symptom.** After two of three log nodes were replaced, a clean stop with a slow upload left 0 of 550,000 unlogged
rows, and logged success.

**Cause.** The launcher extended the lease only on the members that it knew at its election, so the standby won during
the upload.

**Fix.** The launcher reads the current members before the shutdown and during the upload. It logs an error if another
writer has taken over by the end.

**Cost.** A clean stop makes at least two more GETs, and waits up to 3 s for the first.

**Test.** `stopped_writer_holds_the_lease_on_members_that_joined_in_its_term` in `log`.

# A view skipped the wait for storage at an LSN that FETCH had visited

**Found by** a developer (a model), who reproduced a lead of an earlier review.

**Symptom.** A log outage started right after a change of roles and types. An `as_of` cursor returned a row, `RESET lakeshared.as_of` succeeded, and the next
`FETCH` waited for the log. No answer was wrong.

**Cause.** The [wait for storage](bug-cursor-after-ddl-and-log-outage.md) applied only above the session's highest view. `FETCH` raises that LSN without
waiting, when it checks the grant on `as_of`. So `RESET` moved the view to catalog pages whose WAL storage lacked.

**Fix.** The wait applies to each forward move, and records the highest LSN for which it has run. The other two uses of the highest view do not depend on storage.

**Cost.** At most one more wait for each such LSN. Not measured.

**Test.** `test_view_that_a_fetch_has_visited_still_requires_storage`.

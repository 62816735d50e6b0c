# Closing a cursor put pages of another LSN in a reader's buffers

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** Other sessions counted 4,548 of 5,000 rows after a partly fetched cursor was closed in a transaction whose
view had moved. The released version has the bug too.

**Cause.** A sequential scan pins buffers ahead, tagged for its snapshot, and completes those reads when it ends.
`PortalCleanup` ends it without an active snapshot, so the reader used the LSN of the session's view.

**Fix.** A patch makes the portal's snapshot active while its executor ends.

**Cost.** One snapshot push for each portal on a reader; not measured.

**Test.** `test_closing_a_cursor_leaves_no_page_of_another_lsn_in_the_buffers` in `tests/test_readers_cursors.py`.

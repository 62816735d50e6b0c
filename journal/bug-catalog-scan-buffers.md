# A catalog scan put pages of an old snapshot in a reader's buffers

**Found by** an independent tester (a model) of the readers.

**Symptom.** After one statement of an old `REPEATABLE READ` transaction, new sessions read a table under its previous name and ignored a `REVOKE`.

**Cause.** A sequential scan tags buffers in `StartReadBuffers` and fills them in `WaitReadBuffers`, and both use the active snapshot's LSN. A scan of
`pg_class` tagged them under the view's snapshot, and `systable_endscan` filled them under the transaction's. The
[fix for closed cursors](bug-closed-cursor-buffers.md) had covered one caller of the same gap.

**Fix.** On a reader, `StartReadBuffers` also reads the pages, so no caller can change the snapshot in between. The test passes with that
change alone. `systable_endscan` also pushes the scan's snapshot, because it can start a read of blocks that the older LSN lacks.

**Rejected.** Reading at the version in the tag fails if that LSN has left retention, as it has for most unchanged pages.
`ReadBuffersOperation` cannot carry the LSN without a change of the extension ABI.

**Cost.** A scan waits for up to `io_combine_limit` of blocks earlier, while the extension's read-ahead is unchanged. A serial scan
of 300,000 wide rows with cold buffers took 154 round trips before and after. On a busy machine, eight such scans took 0.35 to 0.56 s before
and 0.46 to 0.78 s after, so it may be slower; the builds also differed in other fixes.

**Tests.** `test_catalog_scan_leaves_no_page_of_an_old_snapshot_in_the_buffers`.
`test_end_of_a_catalog_scan_reads_no_block_at_an_old_snapshot_that_lacks_it` fails without the change to `systable_endscan`. Storage returns
zeros for such blocks, so the test finds them in `pg_buffercache`; its queries' results are the same.

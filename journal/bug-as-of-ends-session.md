# A change of as_of with an open cursor ended the session

**Found by** a developer (a model), who reproduced a lead of an earlier review.

**Symptom.** `FATAL` with `40001`, where the documents name only an error. The LSN lay inside a `TRUNCATE` or `REINDEX` of the cursor's table.

**Cause.** The check before a move asked only whether the cursor's file exists at the new LSN. Both files of a rewrite exist until its commit,
so the move gave the cursor's cache entry the other file. Only ending the session is safe after that.

**Fix.** The check compares the cursor's file with the one that `pg_class` or the relation map names at the new LSN, so the error precedes the move
and the cursor stays usable.

**First version.** It scanned `pg_class` through the view's relation cache entry, whose file can differ at the other LSN. So it skipped the check after a catalog
rewrite, or without the invalidations in between. Such an LSN still ended the session, or gave `XX000` inside the table's creation. The scan now reads
the file that the relation map of the new LSN names, without a cache entry.

**Cost.** One scan of `pg_class` for a move that can invalidate an open relation, with a copy of its rows in memory. Not measured.

**Tests.** `test_as_of_inside_a_rewrite_of_a_cursors_table_keeps_the_session` and
`test_as_of_inside_the_creation_of_a_cursors_table_conflicts_after_a_catalog_rewrite`.
`test_view_moves_across_a_rewrite_of_a_catalog_that_no_cursor_reads` checks for false conflicts.

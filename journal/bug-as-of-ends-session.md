# A change of as_of with an open cursor ended the session

**Found by** a developer (a model), who reproduced a lead of an earlier review.

**Symptom.** `FATAL` with `40001`, where the documents name only an error. The LSN lay inside a `TRUNCATE` or `REINDEX` of the cursor's table.

**Cause.** The check before a move asked only whether the cursor's file exists at the new LSN. Both files of a rewrite exist until its commit,
so the move gave the cursor's cache entry the other file. Only ending the session is safe after that.

**Fix.** The check compares the file in `pg_class` at both LSNs, so the error precedes the move and the cursor stays usable.

**What remains.** `pg_class` cannot be read at the other LSN after a catalog rewrite, or without the invalidations in between. Such an LSN
still ends the session, or gives `XX000` inside the table's creation, which `docs/readers.md` now says.

**Cost.** A second scan of `pg_class` for each open relation that was invalidated. Not measured.

**Test.** `test_as_of_inside_a_rewrite_of_a_cursors_table_keeps_the_session`. The remainder has the expected failure
`test_as_of_inside_the_creation_of_a_cursors_table_conflicts_after_a_catalog_rewrite`.

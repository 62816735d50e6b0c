# Inserts into an SP-GiST index failed after a truncation in place

**Found by** an independent tester (a model) of the core.

**Symptom.** After a transaction with a load between two `TRUNCATE`s, every session's inserts failed with `58030`, and `VACUUM` did not repair the
index. It is PostgreSQL's own bug.

**Cause.** The cached hints for free pages survive the truncation, and the rebuilt metapage stores them. `SpGistGetBuffer` reads a hinted block
without a check of the size.

**Fix.** Patch `0030` ignores a hint beyond the end of the index. Clearing the cache at the truncation would not repair an index that already has such
hints.

**Cost.** One lookup of the size for each use of a hint. This bug was the only known trigger of [a read beyond a fork's
end](bug-read-beyond-fork-end.md), so no test reaches that guard now.

**Test.** `test_read_beyond_the_end_of_an_index_cannot_commit_a_page_there` in `tests/test_pages.py`, which no longer tolerates an error.

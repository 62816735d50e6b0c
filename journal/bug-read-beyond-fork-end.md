# A read beyond the end of an index returned zeros, and a corrupt index committed

**Found by** an independent tester (a model) of storage.

**How it showed.** A transaction truncated and loaded a table with an SP-GiST index twice. Stock PostgreSQL always fails it. Here it sometimes
committed, and a later `DELETE` removed 31 rows that did not match.

**Cause.** SP-GiST's cache of free pages survives a truncation in place, and only the failure of the read protects the index. Storage checks a
fork's size only at its newest LSN, so the index got a live page that `VACUUM` never visits.

**Fix.** The writer compares a block of zeros with the fork's size. The transaction now fails, as in stock PostgreSQL.

**Cost.** One lookup in the size cache for each read of an empty page.

**Test.** `test_read_beyond_the_end_of_an_index_cannot_commit_a_page_there` in `tests/test_pages.py`. Since patch 0030 corrected the cache, that test no longer
reaches the check. `test_read_beyond_the_end_of_a_table_fails_instead_of_returning_zeros` does, with an index that `VACUUM` has skipped.

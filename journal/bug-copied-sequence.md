# A copied sequence returned committed values again

**Found by** an independent tester (a model) of storage.

**How it showed.** After `SET LOGGED`, `ALTER SEQUENCE ... START WITH` or `CREATE DATABASE ... TEMPLATE`, up to 32 committed
values were returned a second time, after a restart or after a plain eviction. The case counted 86 duplicate IDs.

**Cause.** `log_cnt` counts the values that an earlier WAL record covers. Those statements copy it to a new page, whose record covers
none. So `nextval` logged nothing, and an eviction at `log_cnt = 0` assumed that the WAL had the position. Stock PostgreSQL has the
same gap, but only a crash exposes it, because it writes the page.

**Fix.** Patch 0209 zeroes `log_cnt` in the one function that fills a new sequence. `CREATE DATABASE` does not know which relations
are sequences, so the extension applies its write-out rule to each copied relation of one block. A stored page with a nonzero
`log_cnt`, from an import or an earlier release, is harmless: `nextval` logs first if the page is older than the last checkpoint.

**Cost.** One more small record for each copied sequence. Not measured. The changelog has the repair of existing data.

**Test.** `test_copied_sequences_repeat_no_value_after_eviction_or_crash` in `tests/test_pages.py`.

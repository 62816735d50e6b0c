# A copied database's BRIN index omitted rows

**Found by** an independent tester (a model) of storage.

**How it showed.** In a database created from a template, a `DELETE` removed 52 of 100 matching rows.

**Cause.** `CREATE DATABASE` logs every page as if it had the standard layout, without the bytes between `pd_lower` and `pd_upper`.
A BRIN range map keeps all of its entries there. Stock PostgreSQL writes the real page afterwards; here an eviction replaced it by
the logged one. When the map later grew, PostgreSQL linked the orphaned and outdated summaries again.

**Fix.** Patch 0209 logs the whole page, as `SET TABLESPACE` does. The other callers that log whole pages know their layout.

**Rejected.** Keeping any nonzero bytes of that range, in every image, would also protect unknown callers. But free space in index pages
usually holds old tuples, so every split would log more.

**The search for siblings.** The regression test now reads each buffered page of the regression database, evicts it, and compares it with the
page from storage, ignoring hints. It repeats that for a copy of the database. The only other difference was a spare SP-GiST page, initialized
but never logged, for which PostgreSQL accepts zeros. The older check of redo missed the bug because it ignores that range in every page.

**Cost.** `CREATE DATABASE` logs the free space of pages too. Not measured. The changelog has the repair of existing indexes.

**Tests.** `test_copied_database_has_every_index_type_intact` in `tests/test_pages.py`, and `test_regression_suite[default]`.

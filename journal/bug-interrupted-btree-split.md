# A failed read inside a B-tree split made a block unreadable, and restores failed

**Found by** an independent tester (a model) of client histories, twice in three minutes of random faults.

**How it showed.** After a statement timeout during a storage outage, storage could not rebuild one index block: `cannot apply BtreeVacuum`. Every
`VACUUM` of the table then failed, as did a restore of the cluster. No table row was lost.

**Cause.** PostgreSQL fills the new right page in its shared buffer, and then reads the old right sibling. An error there leaves a leaf that no WAL
record has. `VACUUM` later removes items from it. Stock PostgreSQL would log an image, but storage applied that change to zeros.

**Fix.** Patch `0011` pins the sibling before the new page is allocated. For data of 0.1.0, redo skips a vacuum record on a new or deleted page.
That hides no lost page, because PostgreSQL reports a link to a page of zeros.

**Cost.** None.

**Test.** `test_cancelled_btree_split_leaves_no_unlogged_page` in `tests/test_pages.py`, and `vacuum_of_an_unlogged_split_page_keeps_the_block_free`
in `lakeshared-pgformat`.

# An aborted `ALTER TABLE` of 0.1.0 still reaches new images (open)

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** Under 0.1.0, a table's last write was in an aborted transaction that renamed columns. After the upgrade, every
rewritten image had those names. SQL was right.

**Cause.** The state that 0.1.0 stored has the aborted descriptor, and storage nodes cannot read the catalogs. They rewrite large
images after the upgrade, and [`flush --image` the others](bug-upgraded-image-columns.md).

**Fix.** None in the code. The changelog has a command that logs every descriptor again. Keeping the small images was rejected,
because a committed change without a later write is more common, and the large ones would still be wrong.

**Cost.** An upgrade step for those who read images directly.

**Test.** `test_images_ignore_a_rename_that_was_aborted_before_the_upgrade` in `tests/test_format_fixtures.py`. Without the command,
it is an expected failure.

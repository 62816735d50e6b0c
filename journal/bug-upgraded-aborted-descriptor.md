# An aborted `ALTER TABLE` of 0.1.0 reached new images

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** Under 0.1.0, a table's last write was in an aborted transaction that renamed columns. After the upgrade, every
rewritten image had those names. SQL was right.

**Cause.** The state that 0.1.0 stored has the aborted descriptor, and storage nodes cannot read the catalogs. They rewrite large
images after the upgrade, and [`flush --image` the others](bug-upgraded-image-columns.md).

**Fix.** A stored file marks a state whose descriptors match the catalogs, and new clusters have it. Without it, the writer logs
all descriptors from background workers, which also reach databases that allow no connections, and then stores the file. The
upgrade's rewrite and `flush --image` wait for it. An image that scans or the size of the log files require does not wait, as
under 0.1.0. Storage nodes replace it, and those of 0.1.0, once the file exists.

**Failed attempt.** The changelog first had a command that logs every descriptor again. The rewrite began before anyone could run it.

**Rejected.** Skipping locked tables leaves exactly those that a prepared `ALTER TABLE` of 0.1.0 can still roll back.
Keeping the small images misses a committed change without a later write, which is more common.

**Cost.** Once, one WAL record for each table and a rewrite of small tables' images. Not measured. `flush --image` fails with an
explanation while a transaction that was prepared before the upgrade holds an `ACCESS EXCLUSIVE` lock on a table, or while two
worker slots are not free.

**Tests.** `test_images_ignore_a_rename_that_was_aborted_before_the_upgrade` and
`test_upgrade_rewrites_images_only_after_the_writer_has_logged_descriptors` in `tests/test_format_fixtures.py`.

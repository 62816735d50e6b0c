# Only the exporting reader imported a snapshot that retention had passed

**Found by.** An independent tester (a model) of readers.

**Symptom.** `SET TRANSACTION SNAPSHOT` on another reader failed with `72000`, while the exporting transaction still read.

**Cause.** The importer applied the rule of `as_of`: its own pin must not be below the retention horizon. But the exporter's pin had kept the data.

**Fix.** An import waits until its reader's pin is stored, and does not compare it with the horizon. That pin keeps what remains, also after the exporter ends.
If the exporter ends during the import, garbage collection can be first, and reads then fail. They never skip a file.

**Cost.** None.

**Test.** `tests/test_readers_old_exports.py`.

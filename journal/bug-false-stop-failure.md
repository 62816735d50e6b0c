# A stop fails although the unlogged rows are safe

**Found by** an independent tester (a model) of stops, in the fix of [unlogged rows that were lost at a stop](bug-unlogged-rows-lost-at-stop.md).

**Symptom.** A writer exits with 1, or `local down` fails, with "the unlogged relations are not saved", but no row is lost.

| Trigger | Cause |
|---|---|
| The object store fails just after the upload | The check for a successor fails before the files are marked as saved |
| The writer was paused and deposed, and its successor saves the current rows | Not traced |
| A tablespace's location was removed, and no unlogged relation exists | An error of the listing counts as unlogged relations |

**Not fixed.** Skipping a removed location caused a [wrong answer](bug-partial-unlogged-files.md).

**Test.** The expected failure `test_node_exits_with_success_if_the_store_fails_after_its_upload` in `tests/test_interrupted_stops.py` shows the first trigger. The others have none.

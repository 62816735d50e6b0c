# A reader's snapshot keeps every later upload (open)

**Found by.** A developer (a model), in [the main job's hour](main-job-hour.md).

**Symptom.** With 10 s of retention, a snapshot of 20 minutes kept 25 GiB. The default `retention` keeps seven days of archived history anyway.

**Cause.** A reader has one pin, with its oldest LSN. It promises every later LSN, because the reader's other snapshots are not in it.

**Fix.** Two designs were examined against the collector's code, and neither was built:

| Design | Why it is unsafe or too large |
|---|---|
| Delete files that were written and replaced above the pin | A later snapshot of that reader, or a scan at its LSN, can need them. The pin does not say so |
| Pin ranges of LSNs, and let manifests have gaps | Each snapshot would have to be pinned before the window passes it, also during an outage of the object store. Reads check only the history floor, so a node of the previous release would rebuild a page in a gap from an older image, without the deleted changes and without an error |

**Test.** `test_reader_snapshot_keeps_no_image_that_was_written_and_replaced_after_it` in `tests/test_bucket_growth.py`, an expected failure.

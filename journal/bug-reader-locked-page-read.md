# A reader's page read under a buffer lock ignored cancellation

**Found by** a developer (a model), who reproduced a limit that the documents stated.

**Symptom.** With storage paused, a GIN scan ignored a `statement_timeout` of 3 s, and failed with `58030` after 180 s.

**Cause.** The scan locks the metapage while it reads the pending list, and a buffer lock holds interrupts off. The
[fix for the writer](bug-unbounded-writer-waits.md) excluded readers.

**Fix.** It now applies to both: after 1 s, the read raises a pending cancellation where it could already raise an I/O error.

**Cost.** None known.

**Test.** `test_page_read_under_a_buffer_lock_can_be_canceled` in `tests/test_readers_faults.py`.

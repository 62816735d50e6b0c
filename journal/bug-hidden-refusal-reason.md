# A repeated refusal lost its reason

**Found by** the seeded bug `gc_ignores_pins`, which the history checker missed in a run of CI.

**Symptom.** Under `require`, a scan with an old snapshot or of a rewritten table failed with "an earlier scan of the statement chose among rows on pages", which names no cause.
The rule `snapshot_retention` reads that message, so it no longer saw the refused snapshots of writers.

**Cause.** A regression of the [log of choices](bug-transient-refusal-choice.md). The smaller scans in a refused scan's row path repeat the refusal without a request, and the log had no text.

**Fix.** The log keeps the reason of the last refusal, unless it can depend on a hidden row. The copy that a parallel plan shares has none.

**Test.** `test_error_of_require_names_the_cause_of_a_transient_refusal` in `tests/test_scan_refusals.py`.

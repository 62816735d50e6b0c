# A repeated refusal names another table

**Found by** an independent tester (a model) of SQL, in the fix of the [lost reason](bug-hidden-refusal-reason.md).

**Symptom.** A statement chooses among the rows of two rewritten tables that have no image yet, and then of the first one again. The last scan's `Row Path Reason` names the file of the second table.

**Cause.** The log of choices keeps one `refusal_reason`, that of the last refusal.

**Not fixed.** Only the message is wrong.

**Test.** The expected failure `test_repeated_refusal_names_no_relation_of_another_scan` in `tests/test_scan_refusals.py`.

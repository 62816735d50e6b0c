# A subquery with a false outer condition scanned for each outer row

**Found by** an independent tester (a model) of SQL.

**How it showed.** `(SELECT sum(amount) FROM payments WHERE is_in_default AND paid_on > opened_on)` for a million loans, five of them
in default, did not end. PostgreSQL runs five scans.

**Cause.** The pushed-down aggregation absorbed PostgreSQL's one-time filter, and sent a request even if it was false.

**Fix.** After 16 starts, a false condition without columns selects the row path, which has that filter. A scan cannot return from its
row path, so it does not switch for a few outer rows.

**Cost.** PostgreSQL aggregates for the later outer rows that pass. Not measured.

**Test.** `test_a_false_outer_condition_sends_no_request_for_each_row` in `tests/test_pushdown_equivalence.py`.

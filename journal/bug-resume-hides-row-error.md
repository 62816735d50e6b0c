# A scan reports that it cannot resume instead of a row's error

**Found by** an independent tester (a model) of plans, in 2 of about 7,000 generated queries of one run.

**Symptom.** A correlated subquery with an outer join compares a column with `6 / outer_column`, and one divisor is 0. Pages fail with 22012. The scan fails with 0A000,
"the scan cannot resume, because its plan has changed since its first row".

**Cause.** Not confirmed. The message comes from `prepare_resumption`, when a request after the first row has another row order or other masks than the first one.

**Not fixed.** Both paths fail, so only the error differs.

**Test.** The expected failure `test_a_failing_parameter_of_a_correlated_join_raises_its_own_error` in `tests/test_pushdown_masks.py`.

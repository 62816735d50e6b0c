# A columnar plan can raise an error that pages do not, or omit one (open)

**Found by** the long [differential run](differential-run.md), and listed again by an independent tester (a model) of the promises.

**How it shows.** `loans LEFT JOIN generate_series(0, 9) d ON d = dealer_id AND 100 / d > 1`, with a filter that no loan passes, fails
with a division by zero. PostgreSQL's hash join sees the empty outer side first, and never reads the series. No value is wrong.

**Cause.** Which rows reach an expression depends on the plan, in PostgreSQL too. An error on a scan node before the first row is left
to the row path. But PostgreSQL itself computes local inputs, subqueries and user-defined functions for the scan, and catching their
errors would take [a subtransaction](bug-subtransaction-in-scan.md).

**Not fixed.** Refusing every local input that can raise an error would include any function and any subquery. The reverse case, in
which only a row plan's early sort raises the error, would need the same plan on both paths. The seeds of the first long run were not
replayed again, because the generator has changed since.

**Test.** `test_an_input_that_no_row_is_joined_to_raises_no_error` in `tests/test_pushdown_equivalence.py` is expected to fail.
So is `test_an_earlier_condition_guards_a_function_in_a_subquery` in `tests/test_pushdown_guards.py`, where a stable function raises the error.

# A semi-join reducer raised the error of an excluded row

**Found by.** An independent tester (a model) of SQL answers.

**Symptom.** A correlated aggregate with `a.kind <> o.skipped_kind AND a.value::int > 50` raised `22P02` once the outer table was large enough for a reducer.

**Cause.** The reducer copies the inner table with its filter, but without the correlated condition. Its error made a group of outer values uncertain, and with it the value that the condition reads.

**Fix.** A reducer only has to keep a superset of the keys, so a row for which one of its filters fails passes that filter. Policies, and the filters of its subqueries, still pass on their errors.

**Cost.** None known.

**Test.** `test_a_reducer_raises_no_error_for_a_row_that_a_correlated_condition_excludes`.

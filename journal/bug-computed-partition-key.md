# A correlated top-N with a computed key raised the error of another key

**Found by** an independent tester (a model) of SQL answers.

**Symptom.** `(SELECT amount / months FROM loans WHERE created_at::date = d.day ORDER BY 1 DESC LIMIT 1)` raised `22012` for a loan of a day that no outer row has.

**Cause.** The subquery becomes a window with a limit, below a join. An error makes all columns of its partition unknown, except the partition key. The join computed its key again from `created_at`, so that key
failed and matched every outer row.

**Fix.** Expressions above a window with a limit read a computed partition key from its column.

**Cost.** None known. By reading, a key of type `interval`, `jsonb` or `bpchar` without a length still differs from its normalized partition column.

**Test.** `test_a_correlated_top_n_with_a_computed_key_raises_no_error_of_another_key` in `tests/test_pushdown_masks.py`.

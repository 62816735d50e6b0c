# A join whose selective key is not hashed takes quadratic time

**Found by** an independent tester (a model) of the engine's hash keys.

**How it showed.** Under `prefer` or `require`, a join on an integer with few values and a `bytea` ran for over 20 s. Pages took 0.8 s.

**Cause.** By reading, one hashable equality suffices to push a join down, and the others are tested for each pair.

**Fix.** Not attempted.

**Cost.** None.

**Test.** `test_a_join_with_an_unhashable_selective_key_runs_in_postgres` in `tests/test_pushdown_guards.py`, an expected failure.

**Fixed later.** PostgreSQL now runs the join unless the hashed equalities leave at most 10 pairs for a row.

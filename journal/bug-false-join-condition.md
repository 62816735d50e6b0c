# An outer join `ON false` tested every pair of rows

**Found by** an independent tester (a model) of the engine.

**How it showed.** A full join of two tables of 400,000 rows passed 20 s. Pages took 0.2 s.

**Cause.** Constant folding removes the equality, and scan nodes ran a join without keys.

**Fix.** PostgreSQL runs such a join, above scans of its tables.

**Cost.** Their rows pass through PostgreSQL. Not measured.

**Test.** `test_a_join_that_never_matches_does_not_test_all_pairs`.

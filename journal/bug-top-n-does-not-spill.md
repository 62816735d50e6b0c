# A large top-N fails at the memory limit instead of spilling (open)

**Found by** an independent tester (a model) of the engine.

**How it shows.** `ORDER BY body LIMIT 90000` over texts of 960 bytes fails with a limit of 128 MB. `EXCEPT` over the same rows sometimes fails with 64 MB.

**Cause.** Unconfirmed: the top-N reserves memory for all rows that it keeps.

**Fix.** None attempted.

**Test.** The expected failure `test_a_large_top_n_spills_at_the_memory_limit`. None covers `EXCEPT`.

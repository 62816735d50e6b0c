# A join that outputs compressed values is slow (open)

**Found by** an independent tester (a model) of the fix for [compressed keys](bug-compressed-keys-memory.md).

**How it showed.** `count(body)` over a join of 37 million pairs took 0.84 s instead of 0.13 s if one of 5,000 build rows had a compressed value.
With values of 9 MB, 400,000 pairs took 960 ms instead of 6 ms. The results are right.

**Cause.** `Batch::split_by_toast_size` reads the datum header of each output row of a join, and ends a batch at 8 MiB of expanded values, even if no
operator expands them.

**Why it is open.** Without the split, a scan node can exceed its memory limits by gigabytes, which is worse. A fix must know which columns the later operators
expand. None was attempted.

**Test.** `test_a_join_with_large_unexpanded_values_finishes` is expected to fail.

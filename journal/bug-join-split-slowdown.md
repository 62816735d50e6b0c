# A join that outputs compressed values was slow

**Found by** an independent tester (a model) of the fix for [compressed keys](bug-compressed-keys-memory.md).

**How it showed.** `count(body)` over a join of 37 million pairs took 0.84 s instead of 0.13 s if one of 5,000 build rows had a compressed value.
With values of 9 MB, 400,000 pairs took 960 ms instead of 6 ms. The results were right.

**Cause.** `Batch::split_by_toast_size` read the datum header of each output row of a join, and ended a batch at 8 MiB of expanded values, even if no
operator expanded them.

**Fix.** The plan compiler passes `ExpandedColumns` from a fragment's root down to each join and `unnest`, and only those columns end a batch.
Every use counts as an expansion except a copy, `count`, `any_value`, `IS NULL`, and an unexpanded result of `CASE` or `coalesce`. Numerics always count.
On a loaded machine, 30 million such pairs took 0.23 s instead of 0.80 s.

**Cost.** A column that a later operator reads still has the header of each value checked.

**Tests.** `test_a_join_with_large_unexpanded_values_finishes`. `test_each_operator_above_a_join_expands_values_in_small_batches` and
`test_compressed_keys_take_bounded_memory` check that the bound remains.

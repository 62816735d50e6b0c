# The planner hooks could read a freed path

**Found by** an independent tester (a model) of the planner, by reading the code. It was never seen to fail.

**Cause.** PostgreSQL adds an input path that is already sorted to the ordered relation as it is, and frees it if another path there
dominates it. The input relation still lists it. The hook for `ORDER BY ... LIMIT` reads that list afterwards, and its own columnar
path can be the one that dominates.

**Fix.** Patch `0007` makes `add_path` free only the paths of its own relation. Copying paths in the hook would not do, since a
`Gather Merge` can cause the same before the hook runs.

**Cost.** A few paths stay allocated until planning ends.

**Test.** `test_upper_paths_hook_gets_no_freed_input_path`. Its library checks the node tags of the input paths, which `pfree` overwrites with a free list link.
On unpatched PostgreSQL, its query fails that check.

# A text filter was refused after its first row

**Found by** an independent tester (a model) of the readers.

**How it showed.** `body ILIKE '%1%'` failed with `0A000` in `auto` if 3,500 adjacent rows, not the first ones, had compressed values of 19 kB.

**Cause.** A function refuses a batch whose results are too large. The check before the first row covers only TOAST pointers and functions with unbounded results.
Compressed values, long constants and `string_to_array` of plain 2 kB values all exceeded the limits without being checked.

**Fix.** In a plan that does not check all morsels, a filter or a projection halves such a batch until its results fit. Another tester showed the same
error for the array of `unnest`. That, a probe key and a join condition are now split too. No batch is repeated once it has had any output.

**Rejected.** Checking every morsel for each text function would run most scans twice.

**Not covered.** A single result above the limits is still refused.

**Cost.** Each oversized batch is partly computed more than once. Not measured.

**Test.** `test_large_results_of_bounded_functions_are_not_refused`. Its case with a long constant replaces one that expected a refusal.

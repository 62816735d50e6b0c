# A scan looped while memory and disk were full

**Found by** an independent tester (a model) of large inputs.

**Symptom.** An aggregation ran until its timeout, with a worker thread spinning.

**Cause.** The search for memory ignored that a column's file could not be written, and each new list of candidates began with the same columns.

**Fix.** The search ends at the first such column. The scan then reads its column without caching it.

**Cost.** None.

**Test.** `a_column_that_cannot_be_saved_ends_the_search_for_memory` in the scan crate.

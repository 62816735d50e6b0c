# A reader's index scan took a round trip for each dead version of a row

**Found by** an independent tester (a model) of storage.

**Symptom.** Under `as_of`, a primary key lookup of a row with 4,600 versions had not finished after 45 s and 800 round trips, with empty caches on the storage nodes.

**Cause.** A reader cannot mark index entries as dead, and a lookup in a unique index prefetched nothing.

**Fix.** Patch 0314 reports each entry without a visible row. After four in a row, a B-tree scan prefetches the heap pages of the following entries of its leaf, in growing windows of up to 256.

**Cost.** A scan that stops early can have requested four times as many pages as it skipped. Other index methods are unchanged.

**Test.** `test_lookup_of_a_hot_row_in_the_past_takes_few_round_trips`, which took 117 round trips before.

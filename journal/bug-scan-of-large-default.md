# A scan of a large column default exceeds the memory limits (open)

**Found by** an independent tester (a model) of storage.

**How it shows.** A table of 2 million rows has an `ADD COLUMN` default of 8,000 bytes, and a few rows of each row group have their own value.
After a restart, `count` of that column takes both scan nodes past 2.5 GiB on 32 cores, with limits of 768 MiB in total.

**Cause.** A column is estimated by its dictionary-encoded size, but decoding copies the default into each row, more than once. No budget covers those copies.

**Failed attempt.** With the copies added to the estimate, the nodes still passed 2.5 GiB. A column that gets no reservation is decoded by the query's
workers without one. Decoding needs its own budget, or must keep the dictionary.

**Test.** `test_scan_of_a_large_default_takes_bounded_memory` in `tests/test_scan_memory.py` is an expected failure. It takes about 900 MiB with 8 workers.

# Idle snapshots made a scan node exceed its memory

**Found by** an independent tester (a model) of large inputs.

**Symptom.** 200 idle `REPEATABLE READ` transactions and 2,000 partitions raised resident memory from 155 to 1,900 MiB, with a limit of 128.

**Cause.** Each scanned table got a view for each snapshot that its floor passed, without a limit.

**Fix.** A shard freezes one view for each 256 KiB of `scan.table_memory_mib`. A further snapshot gets its view from files when it scans.

**Cost.** Beyond that number, the first scan of an old snapshot is slower.

**Test.** `test_idle_snapshots_take_bounded_memory`.

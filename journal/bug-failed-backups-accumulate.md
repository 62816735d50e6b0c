# A backup that kept failing filled its destination

**Found by.** A lead from a model's reading of the code.

**Symptom.** Each failed attempt of `backup --interval` left an entry in one record, and a hold for each shard. It was shown in the `lake` crate, not on a cluster.

**Cause.** The cleanup ran only after a success, and kept every incomplete backup that is newer than the complete ones.

**Fix.** It also runs after a failure. It keeps the 8 oldest incomplete backups, whose uploads the next attempt inherits, and the 8 newest, which can still run.

**Cost.** Of more than 16 backups that run at once, some fail.

**Test.** `failing_backups_neither_accumulate_nor_repeat_their_uploads` in the `lake` crate.

# `restore --to-time` applied later records

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

A restore to 5 s before `DROP DATABASE` lacked the database. A later `ROLLBACK PREPARED`, `PREPARE
TRANSACTION` or `setval` was restored too.

## Cause

Replay ran up to the first later commit. The records before that commit can be much later than the target, and
some take effect without a commit.

## Fix

The time is first converted to an LSN: the end of the last commit, abort or prepare record whose timestamp is
not later. Stopping at the last commit would lose a transaction that was prepared after it. Checkpoints know
only the last commit's time, so the search goes backward through them.

If that record is older than retention, as on an idle cluster, the oldest restorable LSN is used. A target is
refused as outside retention only if a record at or below that LSN has a later timestamp.

The first version of the fix read the prepare record's later fields 4 bytes early, which gave prepared
transactions arbitrary subtransactions. `test_restore_to_an_lsn_under_load` and a unit test of `pgstate` showed it.

A tester of restore also found that the target was ignored if the slowest shard had not seen the later
commits. All times now come from shard 0, which sees every commit.

## Cost

The archived changes after the checkpoint are downloaded twice.

## Test

`test_restore_to_a_time_omits_later_changes_that_need_no_commit` in `tests/test_restore.py`.

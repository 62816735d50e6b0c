# remove-nodes left only a follower that could not reach the log

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

A storage or scan node was partitioned from the log. `remove-nodes` removed the other follower, and reads waited
until their timeout.

## Cause

A follower within 1 MiB of the log counted as ready, even if it made no progress.

## Fix

The remaining follower must also reach the highest LSN that a follower of its role had applied when the wait
began. A partition after which no WAL was written needed [another fix](bug-idle-node-removal.md). Stalled publication is not checked, because
the node to be removed can be its cause.

## Cost

The switch waits for the follower to apply that LSN. Not measured.

## Test

`test_last_follower_that_reaches_the_log_is_not_removed` in `tests/test_scaling.py`.

# Membership commands reported success without a working node

## Found by

Independent testers (models) of the log and of the operator's tools.

## Symptom

`remove-nodes` moved every shard onto a stopped node. It also ended its drain when a scan node paused for 3 s,
so a cursor failed. `set-log-members` accepted a member at a new address that received no WAL.

## Cause

Only new followers were checked. A failed status request counted as no scan. The same names meant no change,
and a running writer keeps the address that it knows.

## Fix

Each shard that loses a follower needs a ready one before the switch. A silent scan node counts as scanning
for a minute, unless its host refuses connections. A moved log member has [its own entry](bug-moved-log-node.md).

## Cost

Removing a scan node whose host is unreachable takes a minute longer.

## Test

`test_last_running_follower_is_not_removed` and the two tests after it in `tests/test_scaling.py`.

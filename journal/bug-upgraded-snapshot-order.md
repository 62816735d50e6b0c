# An expiry removed the highest LSN that 0.1.0 had published

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

0.1.0 published the LSNs C and A. After the upgrade, B was published (A < B < C). It became current, and `expire
--keep 1` removed C.

## Cause

Version 1 records are in publication order, and the insertion assumed LSN order.

## Fix

Every update of a record first sorts its snapshots.

## Cost

The first `publish` or `expire` of such a table makes its highest LSN current, and lowers the times of the
snapshots that move.

## Test

[The property test](bug-omitted-column-field-id.md), whose histories start with publications of 0.1.0.

# An expiry removed a snapshot younger than --min-age

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

`publish --lsn` added a snapshot below an old one. A second later, `expire --min-age 20s` removed it.

## Cause

The snapshot's time is lowered to keep times in LSN order, and the expiry took its age from that time.

## Fix

The record also keeps the publication time of such a snapshot, and the expiry tests each snapshot's age
separately.

## Cost

One more field in version 2 of the record, which no release has written.

## Test

The property test of [the fix that replaced this one](bug-snapshot-log-gap.md).

# Settings of 0 were accepted

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

A cluster with a `log.lease` or `storage.flush_size_mib` of 0 hung.

## Cause

Validation did not check them.

## Fix

They are refused, with `log.segment_bytes` and `storage.request_timeout`.

Cache sizes of 0 stay allowed: a load, `flush --image` and scans of pages and columns worked with them.

## Cost

None.

## Test

`invalid_value_is_named_without_quoting_a_secret` in `crates/base/config/src/validation.rs`.

# Settings of 0 were accepted

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

A cluster with a `log.lease` or `storage.flush_size_mib` of 0 hung.

## Cause

Validation did not check them.

## Fix

They are refused, with `log.segment_bytes` and `storage.request_timeout`.

Another 26 keys were then set to 0 in turn. The four lag limits of the writer blocked every load, and are refused too.
`scan.query_memory_mib` fails scans with a clear error, and the others worked.

Cache sizes of 0 stay allowed: a load, `flush --image` and scans of pages and columns worked with them.

## Cost

None.

## Test

`invalid_value_is_named_without_quoting_a_secret` in `crates/base/config/src/validation.rs`.

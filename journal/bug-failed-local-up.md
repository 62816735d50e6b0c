# A failed `local up` kept its configuration or placement

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

A wrong `object_store.prefix` stayed in the file of a running cluster. After a failed `--storage-nodes 8`,
shards stayed on nodes that the restored file did not list.

## Cause

Moving the shards of a running cluster was outside the rollback, and the rollback did not cover the placement.

## Fix

Every step is inside the rollback, which moves the shards back before it stops the new nodes. If they cannot
move back, the new nodes stay running and configured.

## Cost

None measured.

## Test

`test_failed_up_restores_the_configuration_and_the_placement` in `tests/test_local_commands.py`.

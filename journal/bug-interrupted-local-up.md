# `local up` deleted a cluster after an interruption

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

Ctrl-C on the first `local up` left a running cluster that acknowledged commits. The next `local up` replaced
it by an empty one, and exited with 0.

## Cause

The marker `incomplete`, which allows discarding `nodes/`, was removed only after the writer and the readers
had answered.

## Fix

The marker is removed, durably, before any node but the object store starts, and `local start` refuses a
directory that still has it. A directory in which such a node has a data directory is never discarded, which
protects clusters that the previous release left with the marker.

The creation is now final before PostgreSQL first starts, and `--set` cannot remove a mistyped name. So `up`
first checks the settings with `postgres -C`, and the ports.

## Cost

After a failure during the start of the nodes, `local up --import` is not repeated; the error says to omit the
option.

## Test

`test_cluster_survives_an_interruption_of_its_first_up` and `test_busy_port_is_reported` in
`tests/test_local_commands.py`.

# Idle connections without the secret stopped log nodes

## Found by

An independent tester (a model) of stress and hostile input.

## Symptom

As many idle connections to the metrics port as the limit of open files made log nodes exit at their next
segment.

## Cause

Neither the metrics port nor a node's own port limited unauthenticated connections.

## Fix

The metrics server keeps 128 connections and closes the oldest. A node's port has [a limit on handshakes](bug-idle-handshakes.md),
and at that limit closes the oldest one after 2 s. Refusing new connections instead would let idle ones lock
out health checks and nodes.

## Cost

A flood of connections to a node's port still delays new ones. Authenticated connections have no limit.

## Test

`test_unauthenticated_connections_take_few_file_descriptors` in `tests/test_monitoring.py`.

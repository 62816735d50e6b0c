# Idle sessions delayed new connections to a storage node

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

900 reader sessions were opened and became idle while a storage node was paused. It resumed, and the other one
was killed. A read took 2 to 6 s, against 0.1 s with 50 sessions or with 0.1.0.

## Cause

Idle backends leave their handshakes unfinished. The accept loop admitted 128 handshakes, and ended
one only after 2 s.

## Fix

The limit protects the node's file descriptors, so it now follows from them: one handshake for every 16, and at
most 2,048. A shorter timeout was rejected, because it could end slow clients' handshakes. A backend cannot close
an unfinished handshake after each read, because it would then never connect to the slower follower.

## Cost

Unauthenticated connections can hold 2,048 threads and an eighth of the descriptors. More idle sessions than
the limit still delay new connections by 2 s.

## Test

`test_unfinished_handshakes_of_a_connection_pool_delay_no_connection` in `tests/test_monitoring.py`. The test of
the descriptors now gives the node a limit of 2,048, with the same assertion.

# Idle sessions delay new connections to a storage node

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

900 reader sessions were opened and became idle while a storage node was paused. It resumed, and the other one
was killed. A read took 2 to 6 s, against 0.1 s with 50 sessions or with 0.1.0.

## Cause

From reading: idle backends leave their handshakes unfinished. The accept loop admits 128 handshakes, and ends
one only after 2 s.

## Fix

Open. The limit protects the node's file descriptors, and a shorter timeout could end slow clients' handshakes.

## Cost

None.

## Test

None: only latency shows it.

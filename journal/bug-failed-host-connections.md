# Scan nodes kept the queries of a failed host

**Found by.** An independent tester (a model) of client histories.

**Symptom.** After six host failures without FIN or RST, 131 of 256 MiB of query memory stayed in use on the other scan
node.

**Cause.** Only the calling end checked liveness, and a handler that waits for its window sends nothing.

**Fix.** Every accepted connection has TCP keepalive. `TCP_USER_TIMEOUT` was rejected, because it also closes the
connection of an idle cursor with a full window. With unacknowledged data in flight, the kernel's retransmission limit
applies instead.

**Cost.** A partition of over 25 s closes idle connections.

**Test.** `server_closes_the_connection_of_a_failed_host` in `net`.

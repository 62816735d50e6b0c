# The proxy lost track of pending requests

**Found by.** Independent testers (models) of the proxy and of drivers.

**Symptom.** Pipelined requests before a Terminate never ran. After the server had skipped a Query, the client got the proxy's own replies, and kept its connection for good.
A `COMMIT` that succeeded could get `08006`, and a server's `FATAL` was followed by a second one.

**Cause.** The proxy closed the server connection when it read Terminate, expected a ReadyForQuery for each Query, and had one error for every lost connection.

**Fix.** The tracker follows each message of the extended protocol, the skip to the next Sync, and the Syncs that a `COPY` ignores. After Terminate or the end of the client's stream,
the proxy forwards replies until none is pending. Any failure with a pending request is `08007`.

**Cost.** A client that disconnects during a statement keeps its slot in the pool until the statement ends, as its backend always did.

**Test.** `test_proxy_differential.py`, the last tests of `test_proxy_moves.py`, and the unit tests of `tracker.rs`.

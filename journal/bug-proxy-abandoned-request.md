# A request ran long after its client had disconnected

**Found by.** An independent tester (a model) of the proxy and of drivers.

**Symptom.** While the pool was full, a client sent an `UPDATE` and disconnected, as after a driver's timeout. The `UPDATE` ran when a connection became free, and overwrote a write that was confirmed 3 s later.

**Cause.** The proxy did not read from a client that waited for a server connection.

**Fix.** It reads ahead, and ends the wait at the end of the stream. Requests that are [pipelined with a Terminate](bug-proxy-reply-order.md) must still run, and a driver's close sends that message too.
Only the time tells them apart: a stream that ends within 100 ms of the request has not waited for a reply. No request is dropped in its first second, so that an ordinary move loses none.

**Cost.** A client that half-closes its socket later than that gets `57014` if its request still waits. The proxy buffers up to about 256 KiB more for a waiting client.

**Test.** `test_waiting_request_does_not_run_after_its_client_has_given_up` and `test_waiting_request_that_is_pipelined_with_the_end_of_the_stream_runs` in `tests/test_proxy_moves.py`.

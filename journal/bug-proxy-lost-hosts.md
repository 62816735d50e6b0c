# Nobody noticed the lost host of a proxy or a server

**Found by.** Independent testers (models) of the proxy and of failures.

**Symptom.** After a proxy's host lost power, its transactions kept their row locks for two hours. Its backends also filled `max_connections`, and the restarted proxy then refused clients
although its own connections were idle. After a reader's host was lost, a request hung for 15 minutes.

**Cause.** Only the proxy's end had keepalives, and those do not apply while data is unacknowledged. The pool shared connections only when its own limit was reached.

**Fix.** Both ends have keepalives, and read `TCP_INFO` every 2 s. They give up after 23 s of silence with two unanswered retransmissions or probes. In a backend a thread does it,
so that it also ends a statement that waits for a lock. When a server has no free connection, the proxy closes the one that has been idle longest.

`TCP_USER_TIMEOUT` is simpler, but Linux also applies it to a full window. It would disconnect a client that stops reading a large result, or whose `COPY` waits for a lock.

Probes of a full window back off to 2 minutes, so a host that failed in that state was noticed after up to 4. Both ends now limit the interval to 5 s with `TCP_RTO_MAX_MS`.
A new tester (a model) showed that the kernel then resets a closed socket after 6 s, so a slow client lost the end of its result if the backend had exited. A backend therefore has the limit only during
a transaction, and removes it at its exit: `test_slow_client_gets_the_result_of_a_backend_that_has_exited`. Removing it only at the exit would not undo the count of earlier probes.

**Cost.** One sleeping thread in each backend of a proxy, and a probe every 5 s while a window is full.

**Open.** A further tester (a model) showed the lost result again, in 4 of 21 attempts, if the client reads nothing during a transaction of 40 s and the backend then exits. The client gets `08007`.
The fix stays, because the old bug held the row locks of a lost host's transactions for minutes. A backend that is idle outside a transaction keeps its session locks for the longer time. Kernels before Linux 6.15 lack that option. Counting the peer's keepalives instead was considered and not built: a backend of the oldest supported release sends none for two hours, and neither does a peer
with unsent data, so it would disconnect live sessions.

**Test.** `test_each_side_ends_a_connection_whose_peer_does_not_answer`, `test_each_side_ends_a_connection_whose_peer_is_lost_with_a_full_window` (an expected failure on an older kernel) and `test_idle_clients_share_connections_when_the_server_is_full` in `test_proxy_connections.py`.
Its expected failures `test_slow_client_gets_its_result_after_a_long_transaction` and `test_idle_backend_ends_if_its_proxy_is_lost_with_a_full_window` show the open cases.

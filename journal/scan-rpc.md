# Calls between scan nodes, and one coordinator

## Problem

A call to a peer took a connection and three threads, from a handwritten pool, and cancelling it closed the connection. The
coordinator had two halves: the engine chose stages, and the scan node chose nodes, hedges and restarts. Only tests with real
processes reached the second half. Backends and scan nodes had separate rules for failed nodes, and each backend learned of a
failure by itself.

## Options

Only the last was built, so there are no figures for the others.

| Library | Why not, or why |
|---|---|
| tonic | Its codecs, generated services and TLS duplicate what the messages and the handshake already have |
| quinn | UDP needs new firewall rules, and the port is shared with blocking clients |
| `h2` on Tokio | Streams, a window for each, reset and ping are all that is needed. The S3 client already links it |

HTTP/2 runs inside the frames of the existing connection. That costs a copy, and keeps one implementation of authentication, TLS and
checksums. A stream's lifetime is also that of its stored rows, which replaced a release message.

A call has no fixed deadline, because a fragment can wait long for memory or for an idle cursor. It has a bound on its wait for the log
and for tables, the connection has one on silence, and `statement_timeout` cancels through the stream. Silence is counted in ticks of the
caller, so a caller that was itself paused blames nobody.

## The coordinator

All decisions moved into the engine, behind a `Cluster` trait that only transports. A simulated cluster now runs 600 random plans in under a
second, with a node that breaks off or goes silent at a random call, and compares each result with the reference interpreter.

Backends and scan nodes share `types::failover`, whose state is atomics so that backends can keep it in shared memory. The clients of
storage nodes and of log nodes keep their own policies and blocking sockets: they run inside PostgreSQL, and were not converted.

## Gain

Alone, under `fan_out`, the templates that did not change otherwise took about as long as before: 16 to 23 ms instead of 22 to 40 ms for the
selective scans, and 0.77 s instead of 0.97 s for a large join (one run each, together with the new scheduler). The point of the layer is that
[polling loads, warming and failure detection](scan-placement.md) became calls on a connection that already exists.

**Page reads stay off this crate.** Its example `call_cost` measures the CPU time of both ends on loopback. At a load average near 200, a response of 8 kB took 98 and 204 µs as a call,
against 22 and 25 µs on a plain connection; one of 256 kB took 361 µs, against 84 and 128 µs. A storage node answers a cached page on the thread that read the request.

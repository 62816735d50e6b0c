# TLS between nodes

Connections were authenticated by a challenge on the cluster secret, but anyone on the path could read
pages and WAL, or take over a connection after its handshake.

## Where the keys come from

| Option | For | Against |
|---|---|---|
| An authority, and a key file for each node | Conventional; one node can be revoked | Files to generate, copy and renew; adding a node needs the authority's key |
| TLS with a pre-shared key | No certificates | rustls has no external pre-shared keys, and SQL clients need a certificate anyway |
| Derive the authority's key from the secret, and let each node certify itself (chosen) | One file for every host; stock verifiers | No revocation but a new secret; the secret must be unguessable, so short ones are refused |

Revoking one node would gain nothing, because every node holds the S3 credentials. Only the chosen
option was built. It left the signature of `Connection::connect` unchanged, so no role's code changed.

Both ends decide from the server's IP address. Only 127.0.0.1 and ::1 are exempt, so tests get real TLS
from 127.0.1.x without a switch that could be left off.

## Two threads on one connection

Callers move the sender and the receiver to different threads, or poll the socket. The rustls session
is behind a mutex that is never held across a system call. The receiver decrypts everything that it
reads, because a record left inside the session would be invisible to `poll`.

## Cost

`cargo run --release -p lakeshared-net --example tls_cost` sends a message and waits for an empty
reply. These are three alternating runs on two cores of a 32-vCPU AMD EPYC machine at a load of 53.

| | Plaintext | TLS |
|---|---|---|
| Connect | 0.65 to 0.81 ms | 2.2 to 2.6 ms |
| 256 bytes | 32 to 38 µs | 35 to 39 µs |
| 8 KiB | 36 to 39 µs | 45 to 47 µs |
| 1 MiB | 1.4 to 1.5 ms | 2.5 to 2.7 ms |

Two whole clusters, one on 127.0.0.1 and one on 127.0.1.x, then took turns at `pgbench -N -R 3000` for
four runs each, with plaintext SQL. The machine's load was near 100, so only CPU time means anything.

| CPU per commit | Plaintext | TLS |
|---|---|---|
| Writer | 577 to 777 µs | 672 to 754 µs |
| Three log nodes | 153 to 189 µs | 172 to 201 µs |
| One storage and one scan node | 42 to 50 µs | 56 to 65 µs |

The cost is per message, so it should shrink as commits batch at higher rates; that was not measured.

## What failed

- Connecting first took 6 to 9 ms. We blamed the machine's load, but a profile showed P-384 arithmetic,
  the default of both the certificate library and the key exchange. P-256 keys gave 3.2 to 5.2 ms.
  Listing X25519 first changed nothing, because P-384 was still chosen; removing it gave the rest.
- The first version let the client speak first, and no reader could reach the writer. A reader shares
  PostgreSQL's port, and PostgreSQL read the start of our handshake into its own buffer along with the
  startup packet. The server now sends one byte first.
- `tokio-postgres-rustls` 0.13 offered no channel binding for these certificates, so our own SQL
  client verifies the certificate instead. libpq does both.

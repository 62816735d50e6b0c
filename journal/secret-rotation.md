# Rotating the secret

**Problem.** The handshake, the certificate authority and the tools' password all derive from `cluster_secret`, so changing it stopped every node.

**Decision.** A server has one secret, and a client tries two. The alternative, a server that accepts two, needs two trust roots in TLS and two SCRAM verifiers for one
role in PostgreSQL, and it leaves the old secret valid until a third round of restarts. Here it is refused after the second.

**Cost.** While the nodes differ, some connections need two handshakes, and the server logs the first as a failure.

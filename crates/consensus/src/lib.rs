//! Proposer and acceptor state machines without I/O.

"""Benchmarks of storage nodes that serve a ledger far larger than shared buffers."""

"""Benchmarks of columnar scans on the ledger."""

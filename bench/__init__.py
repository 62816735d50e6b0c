"""Benchmarks that run against a local cluster."""

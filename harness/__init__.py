"""Drives a local cluster as a user would, for the tests and the benchmarks."""

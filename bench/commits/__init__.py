"""Benchmarks of the commit path."""

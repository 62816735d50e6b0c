"""A seeded concurrent workload over PostgreSQL's features, checked against a model."""

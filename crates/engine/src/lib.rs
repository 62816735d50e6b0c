//! Vectorized execution of pushdown plans with PostgreSQL semantics.

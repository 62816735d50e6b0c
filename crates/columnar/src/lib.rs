//! Encoded in-memory columns.

//! PostgreSQL page, tuple and WAL layouts, and redo.

//! PostgreSQL state outside relation pages: transaction status, counters and relation sizes.

//! The log protocol, the writer's proposer and WAL subscriptions.

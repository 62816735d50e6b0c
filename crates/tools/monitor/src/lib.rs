//! Node status, health checks and Prometheus metrics.
//!
//! A node's state is always fetched through the protocol that its clients use, also by the node's
//! own HTTP server. So a health check fails when clients would, and the roles need no further code.

mod metrics;
mod report;
mod server;
mod state;

pub use report::{Health, NodeReport, fetch_cluster_report, fetch_node_reports};
pub use server::start_server;
pub use state::{NodeState, ServerStatus, cancel_background_runs};

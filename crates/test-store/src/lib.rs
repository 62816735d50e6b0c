//! An S3 server with injected latency and faults.

use lakeshared_config::NodeContext;

/// Runs the node until it fails or the process is terminated.
pub fn run_node(node: &NodeContext) -> anyhow::Result<()> {
    anyhow::bail!("node {} is not implemented", node.name)
}

//! The log node.

use lakeshared_config::NodeContext;

/// Runs the node until it fails or the process is terminated.
pub fn run_node(node: &NodeContext) -> anyhow::Result<()> {
    anyhow::bail!("node {} is not implemented", node.name)
}

/// Records in the object store that the cluster's log exists and starts at `start_lsn`.
pub fn create_log(
    _config: &lakeshared_config::ClusterConfig,
    _start_lsn: lakeshared_types::Lsn,
) -> anyhow::Result<()> {
    anyhow::bail!("not implemented")
}

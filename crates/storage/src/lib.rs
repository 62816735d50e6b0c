//! The storage node.

use lakeshared_config::NodeContext;

/// Runs the node until it fails or the process is terminated.
pub fn run_node(node: &NodeContext) -> anyhow::Result<()> {
    anyhow::bail!("node {} is not implemented", node.name)
}

/// Uploads a cleanly shut down data directory as the first manifest of every shard, and returns
/// the LSN at which the log starts.
pub fn import_data_directory(
    _config: &lakeshared_config::ClusterConfig,
    _data_directory: &std::path::Path,
) -> anyhow::Result<lakeshared_types::Lsn> {
    anyhow::bail!("not implemented")
}

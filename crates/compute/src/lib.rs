//! The writer node, which prepares and supervises PostgreSQL.

use lakeshared_config::NodeContext;

/// Runs the node until it fails or the process is terminated.
pub fn run_node(node: &NodeContext) -> anyhow::Result<()> {
    anyhow::bail!("node {} is not implemented", node.name)
}

/// Creates a cleanly shut down PostgreSQL data directory, ready for import, below
/// `work_directory`, and returns its path.
pub fn create_initial_data_directory(
    _config: &lakeshared_config::ClusterConfig,
    _work_directory: &std::path::Path,
) -> anyhow::Result<std::path::PathBuf> {
    anyhow::bail!("not implemented")
}

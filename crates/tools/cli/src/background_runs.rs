//! The command that stops the background runs of the aggregate cache.

use std::io::{Write, stdout};

use lakeshared_config::{ClusterConfig, Role};

/// A node that does not answer fails the command, but not the requests to the other nodes.
pub fn cancel_background_runs(config: &ClusterConfig) -> anyhow::Result<()> {
    let mut errors = Vec::new();
    for node in config.list_known_nodes(Role::Scan) {
        match lakeshared_monitor::cancel_background_runs(config, &node) {
            Ok(run_count) => writeln!(stdout(), "{}: {run_count}", node.name)?,
            Err(error) => errors.push(format!("{}: {error:#}", node.name)),
        }
    }
    anyhow::ensure!(
        errors.is_empty(),
        "cannot cancel the runs of {}",
        errors.join("; ")
    );
    Ok(())
}

//! WAL streaming and commit visibility in LSN order.

use lakeshared_config::NodeContext;

/// Installs this crate's hooks. The postmaster calls it once, while it preloads libraries.
pub fn install_hooks(_node: &'static NodeContext) {}

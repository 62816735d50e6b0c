//! The planner hooks and the ColumnarScan executor node.
//!
//! The planner records a [`fragment::Fragment`] of the query in each ColumnarScan, and keeps
//! PostgreSQL's own plan for that fragment as the node's child, the *row path*. The executor
//! translates the fragment into a [`lakeshared_plan::Plan`] with the current parameter values and
//! sends it to a scan node, or runs the row path.

mod client;
mod error_text;
mod executor;
mod explain;
mod fragment;
mod function_server;
mod node_builders;
mod nodes;
mod order_sensitivity;
mod origin;
mod own_writes;
mod planner;
mod routing;
mod settings;
mod source;
mod translate;
mod window;

use lakeshared_config::NodeContext;
use lakeshared_extension_ffi::unguarded;

/// Installs this crate's hooks. The postmaster calls it once, while it preloads libraries.
pub fn install_hooks(node: &'static NodeContext) {
    settings::define_settings();
    origin::define_role_settings(node);
    client::configure_client(&node.config);
    executor::register_invalidation_callback();
    executor::install_executor_hooks();
    own_writes::install_change_hook();
    lakeshared_extension_pages::read::KEY_PREDICTOR.get_or_init(|| executor::predict_lookup_keys);
    explain::install_explain_hooks();
    planner::install_planner_hooks(&node.config);
}

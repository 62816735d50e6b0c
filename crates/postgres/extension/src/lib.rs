//! The library that PostgreSQL loads. The hooks live in the `extension-*` crates.

mod branch_setup;
mod compiled_code;
mod forwarded_client;
mod function_owner;
mod health;
mod json_log;
mod library_use;
mod parallel_plans;
mod session_move;
mod session_state;
mod snapshot_setting;
mod status;
mod template_upgrade;
mod tool_sessions;
mod transaction_status;

use lakeshared_config::{LogFormat, NodeContext, Role};
// `pg_guard` on an `extern` block needs this path.
use pgrx::pg_sys::ffi;
use pgrx::prelude::*;

pgrx::pg_module_magic!();

#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    // SAFETY: PostgreSQL sets this flag on the thread that loads libraries.
    if !unsafe { pg_sys::process_shared_preload_libraries_in_progress } {
        // `CREATE FUNCTION` loads the library while the initial data directory is prepared.
        return;
    }
    let node = match NodeContext::load_from_environment() {
        Ok(node) => Box::leak(Box::new(node)),
        Err(error) => error!("{error}"),
    };
    if node.config.log_format == LogFormat::Json {
        json_log::install_hook();
    }
    status::CLUSTER.get_or_init(|| &node.config);
    function_owner::install_hooks();
    tool_sessions::install_hooks(&node.config);
    transaction_status::install_hook(node);
    health::define_setting(node);
    forwarded_client::install_hook();
    library_use::install_hook();
    session_state::define_settings();
    snapshot_setting::define_setting();
    parallel_plans::install_hook();
    if node.role == Role::Reader {
        lakeshared_extension_reader::install_hooks(node);
    } else {
        lakeshared_extension_commit::install_hooks(node);
        lakeshared_extension_pages::install_hooks(node);
        lakeshared_extension_slots::install_hooks(node);
        lakeshared_extension_reader::install_writer_hooks(node);
        branch_setup::install_hooks(node);
    }
    lakeshared_extension_pushdown::install_hooks(node);
    // The last registration cannot take another worker's slot.
    if node.role != Role::Reader {
        template_upgrade::register_worker();
    }
}

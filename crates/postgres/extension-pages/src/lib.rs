//! The storage manager that reads pages from storage nodes.
//!
//! A write never ships a page. It records the LSN from which storage can rebuild the page, and a
//! later read asks for at least that LSN. `docs/internals/pages.md` describes the rules.
//!
//! Any call into PostgreSQL can raise an error or end the process, and exit callbacks read pages.
//! So no `RefCell` in this crate stays borrowed across such a call.

mod descriptor;
mod descriptor_export;
mod descriptor_log;
mod disk_cache;
pub mod ffi;
mod forks;
mod init_forks;
pub mod read;
mod read_ahead;
mod relation_cache;
mod shared_state;
mod shutdown;
mod smgr;
mod source;
pub mod storage;
pub mod stored_files;
pub mod text;
pub mod wal;
mod write_out;
pub mod written_lsn;

pub use descriptor::{build_descriptor, copy_datum};
pub use descriptor_log::{log_altered_descriptors, log_table_descriptor};
pub use disk_cache::start_filling;
pub use ffi::to_relation_id;
use lakeshared_config::NodeContext;
use pgrx::{error, pg_sys};
pub use shutdown::begin_shutdown;
pub use smgr::{build_storage_routine, register_storage_routine};
pub use source::{PageSource, set_storage_wait_callback};

/// Installs this crate's hooks. The postmaster calls it once, while it preloads libraries.
pub fn install_hooks(node: &'static NodeContext) {
    // SAFETY: the setting is fixed before libraries are preloaded.
    if unsafe { pg_sys::wal_level } != pg_sys::WalLevel::WAL_LEVEL_LOGICAL as i32 {
        error!("lakeshared requires wal_level = logical");
    }
    storage::configure_client(&node.config, &source::NewestPages);
    disk_cache::define_settings();
    shared_state::install_hooks();
    wal::register_resource_manager();
    read::install_hooks();
    init_forks::install_hooks();
    descriptor_log::install_hooks();
    register_storage_routine(build_storage_routine());
}

//! The reader: a hot standby that redoes no page. `docs/readers.md` describes it.
//!
//! The startup process follows the log, and records in shared memory when each transaction ended,
//! when each page last changed and which catalog caches each commit invalidates. Each backend reads
//! all relations from storage as of one LSN, its *view*, which moves only between statements.

mod archive;
mod as_of;
mod bound_portals;
mod class_rows;
mod commit_times;
mod current_privileges;
mod cursors;
mod disk_reserve;
mod dump_checks;
mod end_lsns;
mod exported_snapshots;
mod ffi;
mod follower;
mod fork_sizes;
mod freshness;
mod held_cursors;
mod history;
mod history_view;
mod index_prefetch;
mod inherited_settings;
mod invalidations;
mod invisible_entries;
mod lookup_errors;
mod open_relations;
mod planner_inputs;
mod portal_functions;
mod privileges;
mod relation_maps;
mod retention;
mod role_rows;
mod settings;
mod shared;
mod smgr;
mod snapshot_exporter;
mod sparse_array;
mod statement;
mod storage_wait;
mod surgery;
mod temp_tables;
mod time_lookup;
mod toast;
mod versions;
mod view;
mod writer_endpoint;

use lakeshared_config::NodeContext;
use lakeshared_extension_ffi::unguarded;
use pgrx::error;

use crate::ffi::ReaderHooks;
use crate::shared::Shared;

static READER_HOOKS: ReaderHooks = ReaderHooks {
    follow_log: follower::follow_log,
    begin_session: statement::begin_session,
    begin_statement: statement::begin_statement,
    begin_procedure_transaction: statement::begin_procedure_transaction,
    record_bound_portal: bound_portals::record_bound_portal,
    resume_portal: statement::resume_portal,
    check_nested_fetch: held_cursors::check_nested_fetch,
    enter_idle_state: statement::enter_idle_state,
    get_snapshot_lsn: statement::get_snapshot_lsn,
    extend_snapshot_path: exported_snapshots::extend_snapshot_path,
    import_remote_snapshot: exported_snapshots::import_remote_snapshot,
    import_snapshot: exported_snapshots::import_snapshot,
    get_catalog_version: view::get_catalog_version,
    get_rewind_count: view::get_rewind_count,
    check_catalog_scan: cursors::check_catalog_scan,
    push_evaluation_snapshot: cursors::push_evaluation_snapshot,
    check_toast_table: toast::check_toast_table,
    push_toast_snapshot: toast::push_toast_snapshot,
    is_running_at: statement::is_running_at,
    set_buffer_version: versions::set_buffer_version,
    locate_relation_map: relation_maps::locate_relation_map,
    set_planning: planner_inputs::set_planning,
    record_scan: planner_inputs::record_scan,
    check_file_growth: disk_reserve::check_file_growth,
    skip_index_entry: invisible_entries::skip_index_entry,
};

/// Installs a reader's hooks. The postmaster calls it once, while it preloads libraries.
pub fn install_hooks(node: &'static NodeContext) {
    if let Err(error) = Shared::create(node) {
        error!("could not create the reader's shared memory: {error}");
    }
    settings::define_settings();
    smgr::install_hooks(node);
    statement::install_executor_hook();
    snapshot_exporter::install_hook();
    current_privileges::install_hook();
    cursors::install_hooks();
    dump_checks::install_hooks();
    disk_reserve::install_hook();
    temp_tables::install_hooks();
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe { ffi::reader_hooks = &READER_HOOKS };
}

/// Installs the hooks with which a writer answers readers, and agrees with them at each LSN.
pub fn install_writer_hooks(node: &'static NodeContext) {
    settings::define_settings();
    writer_endpoint::install_hook(node);
    if let Err(error) = surgery::install_hooks() {
        error!("could not create the shared memory for pg_surgery's changes: {error}");
    }
}

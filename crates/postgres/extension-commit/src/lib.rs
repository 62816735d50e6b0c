//! WAL streaming and commit visibility in LSN order. `docs/internals/writer.md` describes the protocol.

mod background_worker;
mod blocked_backend;
mod bulk_rate;
mod busy_backend;
mod cancellation;
mod catalog_scan;
mod change_estimates;
mod config_reload;
mod descriptor_upgrade;
mod early_checkpoint;
mod ffi;
mod huge_pages;
mod launcher_link;
mod lease;
mod limits;
mod local_disk;
mod outcome;
mod prepared_locks;
mod prewarm;
mod publisher;
mod rate_controller;
mod scan_lag;
mod scan_pacing;
mod shared;
mod shutdown;
mod slot;
mod snapshot;
mod snapshot_holds;
mod streamer;
mod system_settings;
mod tablespace_directories;
mod throttle;
mod unconfirmed_stop;
mod wait;
mod wal_reader;
mod wal_writeback;
mod xid_reservation;

use std::ffi::c_void;
use std::sync::OnceLock;

use anyhow::Context;
use lakeshared_config::{NodeContext, WriterSettings};
use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::pg_sys::XactEvent;
use pgrx::prelude::*;

use crate::ffi::CommitHooks;
pub use crate::lease::{is_log_stalled, read_leased_visible_lsn, wait_for_lease};
pub use crate::limits::{is_shard_unreachable, is_write_limit_reached};
use crate::shared::Shared;
pub use crate::snapshot::get_active_snapshot_lsn;
pub use crate::snapshot_holds::renew_holds;

/// About 10 µs, which is less than a sleep and a wake-up cost. See journal/commit-throughput.md.
const LOCK_SPIN_COUNT: i32 = 500;

static COMMIT_HOOKS: CommitHooks = CommitHooks {
    get_flushed_lsn: wait::get_flushed_lsn,
    wait_for_flush: wait::wait_for_flush,
    begin_commit: wait::begin_commit,
    finish_commit: wait::finish_commit,
    get_snapshot_lsn: snapshot::get_snapshot_lsn,
    check_freshness: lease::check_lease,
    import_snapshot: snapshot::import_snapshot,
    wal_inserted: throttle::observe_insertion,
    process_interrupts,
    shut_down: shutdown::write_last_checkpoint,
    store_settings: system_settings::store_settings,
    begin_autovacuum: change_estimates::estimate_lost_counters,
    check_commit: outcome::check_commit,
    check_wait: blocked_backend::check_wait,
    check_write: throttle::check_write,
    reserve_xid: xid_reservation::reserve_xid,
    check_prepared_locks: prepared_locks::check_prepared_locks,
    begin_shutdown: lakeshared_extension_pages::begin_shutdown,
    has_log_space: limits::has_log_space,
    remove_dropped_tablespace: tablespace_directories::remove_dropped_tablespace,
    mark_tablespace: tablespace_directories::mark_tablespace,
};

struct Installation {
    node: &'static NodeContext,
    previous_request_hook: pg_sys::shmem_request_hook_type,
    previous_startup_hook: pg_sys::shmem_startup_hook_type,
}

static INSTALLATION: OnceLock<Installation> = OnceLock::new();

/// Installs this crate's hooks. The postmaster calls it once, while it preloads libraries.
pub fn install_hooks(node: &'static NodeContext) {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe {
        // The logical replication launcher takes the first worker slot.
        if pg_sys::max_worker_processes < 2 {
            error!("max_worker_processes must be at least 2");
        }
        INSTALLATION.get_or_init(|| Installation {
            node,
            previous_request_hook: pg_sys::shmem_request_hook,
            previous_startup_hook: pg_sys::shmem_startup_hook,
        });
        pg_sys::shmem_request_hook = Some(request_shared_memory);
        pg_sys::shmem_startup_hook = Some(initialize_shared_memory);
        pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
        pg_sys::RegisterResourceReleaseCallback(
            Some(throttle::delay_committed_batch),
            std::ptr::null_mut(),
        );
    }
    lakeshared_extension_pages::set_storage_wait_callback(cancellation::check_storage_wait);
    bulk_rate::define_settings();
    busy_backend::define_settings();
    let builder = BackgroundWorkerBuilder::new("lakeshared streamer")
        .set_library("lakeshared")
        .set_function("lakeshared_run_streamer")
        .enable_shmem_access(None)
        .set_start_time(BgWorkerStartTime::RecoveryFinished)
        .set_restart_time(None);
    let mut worker: pg_sys::BackgroundWorker = (&builder).into();
    worker.bgw_flags |= ffi::BGWORKER_FLUSHES_WAL;
    // SAFETY: PostgreSQL copies the structure.
    unsafe { pg_sys::RegisterBackgroundWorker(&mut worker) };
}

/// Returns the end of the WAL of earlier writers.
pub fn get_term_start_lsn() -> lakeshared_types::Lsn {
    shared::get_shared().handover.get_log_end()
}

/// Returns whether no writer of this cluster has written the byte at `lsn`.
pub fn precedes_first_term(lsn: lakeshared_types::Lsn) -> bool {
    shared::get_shared().handover.precedes_first_term(lsn)
}

fn get_installation() -> &'static Installation {
    INSTALLATION.get().expect("install_hooks has run")
}

#[pg_guard]
extern "C-unwind" fn process_interrupts() {
    cancellation::check_cancellation_timeout();
    blocked_backend::raise_pending_error();
    throttle::delay_transaction();
}

/// Runs after the transaction's last record, so it must neither wait nor raise an error.
#[pg_guard]
extern "C-unwind" fn handle_transaction_event(event: XactEvent::Type, _argument: *mut c_void) {
    limits::release_admitted_bytes(u64::MAX);
    match event {
        XactEvent::XACT_EVENT_COMMIT | XactEvent::XACT_EVENT_PREPARE => {
            if ffi::has_xid() {
                xid_reservation::extend_reservation();
                throttle::schedule_commit_delay();
            }
            outcome::protect_commit_report();
        }
        XactEvent::XACT_EVENT_ABORT => {}
        _ => return,
    }
    outcome::end_transaction();
    blocked_backend::end_transaction();
    throttle::end_transaction();
}

#[pg_guard]
extern "C-unwind" fn request_shared_memory() {
    // SAFETY: PostgreSQL calls this at the stage at which both calls are allowed.
    unsafe {
        if let Some(hook) = get_installation().previous_request_hook {
            pg_sys::ffi::pg_guard_ffi_boundary(|| hook());
        }
        pg_sys::RequestAddinShmemSpace(shared::get_shared_memory_size());
    }
}

#[pg_guard]
extern "C-unwind" fn initialize_shared_memory() {
    if let Err(error) = create_shared_state(get_installation().node) {
        error!("{error:#}");
    }
    throttle::register_wait_event();
    // SAFETY: the postmaster has not forked yet, and the hooks' shared state now exists.
    unsafe {
        ffi::commit_hooks = &COMMIT_HOOKS;
        ffi::lwlock_spin_count = LOCK_SPIN_COUNT;
        if let Some(hook) = get_installation().previous_startup_hook {
            pg_sys::ffi::pg_guard_ffi_boundary(|| hook());
        }
    }
}

fn create_shared_state(node: &'static NodeContext) -> anyhow::Result<()> {
    launcher_link::take_socket().context("cannot take the launcher's socket")?;
    let variable = WriterSettings::HANDOVER_VARIABLE;
    let path = std::env::var(variable).with_context(|| format!("cannot read {variable}"))?;
    let handover = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
    Shared::create(&node.config, serde_json::from_str(&handover)?)
}

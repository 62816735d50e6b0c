//! Logs every table's descriptor once after an upgrade from 0.1.0, which also stored those of
//! aborted transactions.
//!
//! A leader runs a worker in one database after another, and then stores
//! [`VERIFIED_DESCRIPTORS_PATH`]. After a failure, the streamer starts another leader.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use lakeshared_extension_pages::log_table_descriptor;
use lakeshared_extension_pages::stored_files::store_file;
use lakeshared_extension_pages::wal::{flush_through, get_insert_lsn};
use lakeshared_pgstate::VERIFIED_DESCRIPTORS_PATH;
use pgrx::pg_sys::{FormData_pg_class, FormData_pg_database, Oid};
use pgrx::prelude::*;

use crate::background_worker::{accept_signals, build_worker, has_stopped, wait_until};
use crate::catalog_scan::list_catalog_oids;
use crate::shared::get_shared;

const WORKER_NAME: &str = "lakeshared descriptor upgrade";
const NO_SLOT_MESSAGE: &str =
    "no worker slot is free to log table descriptors; raise max_worker_processes";
const RESTART_DELAY: Duration = Duration::from_secs(2);

/// Starts leaders from the streamer. A worker that the postmaster restarts would keep its slot
/// between attempts, although a subscription may need it.
pub(crate) struct DescriptorUpgrade {
    /// Null unless a leader may be running.
    leader: *mut pg_sys::BackgroundWorkerHandle,
    /// `None` if an earlier writer has completed the upgrade.
    next_check_time: Option<Instant>,
}

impl DescriptorUpgrade {
    pub(crate) fn new() -> DescriptorUpgrade {
        DescriptorUpgrade {
            leader: std::ptr::null_mut(),
            next_check_time: (!Path::new(VERIFIED_DESCRIPTORS_PATH).exists()).then(Instant::now),
        }
    }

    pub(crate) fn start_leader_if_due(&mut self, now: Instant) {
        if self.next_check_time.is_none_or(|time| now < time) {
            return;
        }
        self.next_check_time = Some(now + RESTART_DELAY);
        if self.check_leader_exit() && !get_shared().positions.has_logged_descriptors.load(SeqCst) {
            let builder = build_worker(WORKER_NAME, "lakeshared_run_descriptor_leader");
            let mut worker: pg_sys::BackgroundWorker = (&builder).into();
            // SAFETY: PostgreSQL copies `worker`, and sets the handle only on success. Unlike the
            // handle of `load_dynamic`, this one can be freed.
            if !unsafe { pg_sys::RegisterDynamicBackgroundWorker(&mut worker, &mut self.leader) } {
                warning!("{NO_SLOT_MESSAGE}");
            }
        }
    }

    /// Frees the handle of a leader that has exited. Returns whether none is running.
    fn check_leader_exit(&mut self) -> bool {
        // SAFETY: the handle is in the streamer's memory context, which is never reset.
        unsafe {
            if !self.leader.is_null()
                && pg_sys::GetBackgroundWorkerPid(self.leader, &mut 0)
                    == pg_sys::BgwHandleStatus::BGWH_STOPPED
            {
                pg_sys::pfree(std::mem::take(&mut self.leader).cast());
            }
        }
        self.leader.is_null()
    }
}

/// Returns the path of a local file that exists once the log has all descriptors of `database`.
fn get_completion_path(database: Oid) -> PathBuf {
    format!("{VERIFIED_DESCRIPTORS_PATH}.{}", u32::from(database)).into()
}

fn run_transaction<T>(action: impl FnOnce() -> T) -> T {
    // SAFETY: the callers are connected, and have no open transaction.
    unsafe {
        pg_sys::StartTransactionCommand();
        let result = action();
        pg_sys::CommitTransactionCommand();
        result
    }
}

#[unsafe(no_mangle)]
#[pg_guard]
extern "C-unwind" fn lakeshared_run_descriptor_leader(_argument: pg_sys::Datum) {
    accept_signals();
    // SAFETY: the worker was registered with database access. It reads only a shared catalog.
    unsafe { pg_sys::BackgroundWorkerInitializeConnectionByOid(Oid::INVALID, Oid::INVALID, 0) };
    // `CREATE DATABASE` copies descriptors. The template's worker cannot connect until it has
    // committed, so the next scan finds the copy.
    while let Some(database) = find_remaining_database() {
        let worker = build_worker(WORKER_NAME, "lakeshared_run_descriptor_worker")
            .set_argument(Some(database.into()))
            .load_dynamic()
            .unwrap_or_else(|_| error!("{NO_SLOT_MESSAGE}"));
        wait_until(|| has_stopped(&worker));
        if !get_completion_path(database).exists() {
            let oid = u32::from(database);
            error!("could not log the table descriptors of database {oid}");
        }
    }
    flush_through(store_file(VERIFIED_DESCRIPTORS_PATH, &[]));
    (get_shared().positions.has_logged_descriptors).store(true, SeqCst);
    log!("finished logging the descriptors of all tables");
}

fn find_remaining_database() -> Option<Oid> {
    let select_oid = |row: &FormData_pg_database| {
        (row.datconnlimit != pg_sys::DATCONNLIMIT_INVALID_DB).then_some(row.oid)
    };
    // SAFETY: the row type is that of `pg_database`.
    run_transaction(|| unsafe { list_catalog_oids(pg_sys::DatabaseRelationId, select_oid) })
        .into_iter()
        .find(|&database| !get_completion_path(database).exists())
}

#[unsafe(no_mangle)]
#[pg_guard]
extern "C-unwind" fn lakeshared_run_descriptor_worker(database: pg_sys::Datum) {
    accept_signals();
    let database = Oid::from(database.value() as u32);
    let flags = pg_sys::BGWORKER_BYPASS_ALLOWCONN;
    // SAFETY: the worker was registered with database access.
    unsafe { pg_sys::BackgroundWorkerInitializeConnectionByOid(database, Oid::INVALID, flags) };
    let select_oid = |row: &FormData_pg_class| {
        let is_permanent = row.relpersistence as u8 == pg_sys::RELPERSISTENCE_PERMANENT;
        let is_user_object = u32::from(row.oid) >= pg_sys::FirstNormalObjectId;
        (is_permanent && is_user_object && row.relam == pg_sys::HEAP_TABLE_AM_OID)
            .then_some(row.oid)
    };
    // SAFETY: the row type is that of `pg_class`.
    let tables =
        run_transaction(|| unsafe { list_catalog_oids(pg_sys::RelationRelationId, select_oid) });
    for table in tables {
        check_for_interrupts!();
        // SAFETY: a transaction is open.
        run_transaction(|| unsafe { log_table_descriptor(table) });
    }
    flush_through(get_insert_lsn());
    let path = get_completion_path(database);
    if let Err(error) = std::fs::write(&path, []) {
        error!("could not write {}: {error}", path.display());
    }
}

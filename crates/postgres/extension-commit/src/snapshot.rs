//! Snapshot LSNs.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use lakeshared_log_client::spawn_without_signals;
use lakeshared_types::Lsn;
use pgrx::pg_sys::{self, PGPROC, TransactionId, XLogRecPtr};
use pgrx::prelude::*;

use crate::ffi::with_proc_array_lock;
use crate::scan_pacing::poll_scan_node;
use crate::shared::{Shared, get_process_number, get_shared};
use crate::snapshot_holds::renew_holds_and_poll;

/// No node has this name. A new writer's holds replace those of the previous one.
const HOLDER_NAME: &str = "the writer";

/// Runs under `ProcArrayLock`, so the visible LSN matches the set of running transactions.
pub(crate) extern "C" fn get_snapshot_lsn() -> XLogRecPtr {
    let shared = get_shared();
    let lsn = shared.get_visible_lsn();
    // SAFETY: a process that takes a snapshot has a `PGPROC`.
    if unsafe { (*pg_sys::MyProc).xmin } == TransactionId::INVALID {
        shared.snapshot_lsns[get_process_number()].store(lsn, Relaxed);
    }
    lsn
}

/// Runs before PostgreSQL verifies, under `ProcArrayLock`, that the exporter still holds the
/// snapshot. So `find_oldest_snapshot_lsn` sees the LSN in at least one of the two processes.
pub(crate) extern "C" fn import_snapshot(lsn: XLogRecPtr) {
    // The snapshot of a new logical replication slot has no LSN, and uses only the row path.
    if lsn != 0 {
        get_shared().snapshot_lsns[get_process_number()].fetch_min(lsn, SeqCst);
    }
}

/// Returns an LSN at or below that of every snapshot that exists or is taken later.
pub(crate) fn find_oldest_snapshot_lsn(shared: &Shared) -> u64 {
    with_proc_array_lock(|| list_snapshot_lsns(shared).fold(shared.get_visible_lsn(), u64::min))
}

/// Announces each snapshot that two consecutive rounds have seen. The log carries the oldest
/// snapshot, which covers the short ones.
pub(crate) fn start_announcing_snapshots(shared: &'static Shared) -> std::io::Result<()> {
    let mut previous_lsns = BTreeSet::new();
    let list_lsns = move || {
        let lsns = BTreeSet::from_iter(list_snapshot_lsns(shared).map(Lsn));
        let lasting_lsns = lsns.intersection(&previous_lsns).copied().collect();
        previous_lsns = lsns;
        lasting_lsns
    };
    spawn_without_signals("holds", || {
        renew_holds_and_poll(shared.config, HOLDER_NAME, list_lsns, poll_scan_node)
    })
    .map(drop)
}

/// Returns the oldest snapshot of each process. Without `ProcArrayLock`, it can miss a new one.
fn list_snapshot_lsns(shared: &Shared) -> impl Iterator<Item = u64> {
    (shared.snapshot_lsns.iter().enumerate())
        .filter(|&(process_number, _)| can_scan_at_snapshot(process_number))
        .map(|(_, lsn)| lsn.load(Relaxed))
}

fn can_scan_at_snapshot(process_number: usize) -> bool {
    let excluded_flags = (pg_sys::PROC_IN_VACUUM | pg_sys::PROC_AFFECTS_ALL_HORIZONS) as u8;
    // SAFETY: `allProcs` has an entry for each process number. Its owner can clear `xmin` at any
    // time, and an old value only makes the result lower.
    unsafe {
        let process: *const PGPROC = (*pg_sys::ProcGlobal).allProcs.add(process_number);
        (&raw const (*process).xmin).read_volatile() != TransactionId::INVALID
            && (*process).statusFlags & excluded_flags == 0
    }
}

#[unsafe(no_mangle)]
extern "C" fn pg_finfo_lakeshared_snapshot_lsn() -> &'static pg_sys::Pg_finfo_record {
    &pg_sys::Pg_finfo_record { api_version: 1 }
}

/// Implements `lakeshared.snapshot_lsn()`.
#[unsafe(no_mangle)]
#[pg_guard]
extern "C-unwind" fn lakeshared_snapshot_lsn(_call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    match get_active_snapshot_lsn() {
        Some(lsn) => lsn.into(),
        None => error!("the current snapshot has no LSN"),
    }
}

/// Returns `None` if there is no active snapshot, or if it has no LSN.
pub fn get_active_snapshot_lsn() -> Option<XLogRecPtr> {
    // SAFETY: the active snapshot is read only if there is one.
    let lsn = unsafe { pg_sys::ActiveSnapshotSet().then(|| (*pg_sys::GetActiveSnapshot()).lsn) };
    lsn.filter(|&lsn| lsn != 0)
}

//! Keeps temporary tables and files out of the disk space that the startup process needs for
//! transaction status. Without that space, the server exits.

use std::cell::Cell;
use std::ffi::{OsStr, c_void};
use std::os::unix::fs::MetadataExt;

use foldhash::HashMap;
use lakeshared_disk::measure_disk_space;
use pgrx::pg_sys::XactEvent;
use pgrx::prelude::*;
use walkdir::WalkDir;

use crate::shared::{Shared, get_process_id, get_shared, terminate_backend};

/// The status of 40 million transactions.
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// The reserve is at most the size of the file system divided by this.
const RESERVE_DIVISOR: u64 = 8;

thread_local! {
    /// Set after a commit's triggers and cursors have run. `ON COMMIT DELETE ROWS` then truncates each
    /// index in place, so an error would leave it without its metapage.
    static IS_COMMITTING: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn install_hook() {
    extern "C-unwind" fn observe_transaction(event: XactEvent::Type, _argument: *mut c_void) {
        IS_COMMITTING.set(event == XactEvent::XACT_EVENT_PRE_COMMIT);
    }
    // SAFETY: the callback is a static function that takes no context.
    unsafe { pg_sys::RegisterXactCallback(Some(observe_transaction), std::ptr::null_mut()) };
}

/// Returns the free bytes and the reserve.
fn measure_reserve(shared: &Shared) -> Option<(u64, u64)> {
    let space = measure_disk_space(&shared.node.data_directory).ok()?;
    let reserve_bytes = MAX_RESERVE_BYTES.min(space.size_bytes / RESERVE_DIVISOR);
    Some((space.free_bytes, reserve_bytes)).filter(|_| reserve_bytes > 0)
}

/// Closing a temporary file first writes its partial last block, which may use half of the reserve.
#[pg_guard]
pub(crate) extern "C-unwind" fn check_file_growth(byte_count: u64) {
    let divisor = if byte_count < pg_sys::BLCKSZ.into() {
        2
    } else {
        1
    };
    if !IS_COMMITTING.get()
        && let Some((free_bytes, reserve_bytes)) = measure_reserve(get_shared())
        && free_bytes < reserve_bytes / divisor + byte_count
    {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_DISK_FULL,
            "the reader's disk has no space for temporary tables and files",
            format!(
                "It has {free_bytes} free bytes, and reserves {reserve_bytes} for transaction status."
            )
        );
    }
}

/// Returns the process that owns `t<process number>_*` or `pgsql_tmp<process ID>.*`.
fn find_owner(file_name: &OsStr) -> Option<libc::pid_t> {
    let file_name = file_name.to_str()?;
    match file_name.strip_prefix("pgsql_tmp") {
        Some(suffix) => suffix.split_once('.')?.0.parse().ok(),
        None => get_process_id(
            file_name
                .strip_prefix('t')?
                .split_once('_')?
                .0
                .parse()
                .ok()?,
        ),
    }
}

/// Once half of the reserve is used, it terminates the session with the most temporary data, unless
/// all such data is less than that half. It does not call PostgreSQL.
pub(crate) fn restore_reserve(shared: &Shared) {
    let Some((free_bytes, reserve_bytes)) = measure_reserve(shared) else {
        return;
    };
    if free_bytes >= reserve_bytes / 2 {
        return;
    }
    let mut bytes_by_process = HashMap::<libc::pid_t, u64>::default();
    for entry in WalkDir::new(&shared.node.data_directory)
        .into_iter()
        .flatten()
    {
        if let Some(process_id) =
            (entry.path().iter().rev().take(entry.depth())).find_map(find_owner)
            && let Ok(metadata) = entry.metadata()
        {
            *bytes_by_process.entry(process_id).or_default() += metadata.blocks() * 512;
        }
    }
    if bytes_by_process.values().sum::<u64>() >= reserve_bytes / 2
        && let Some((&process_id, byte_count)) = bytes_by_process.iter().max_by_key(|item| item.1)
    {
        let reason = format!(
            "it has {byte_count} bytes of temporary data, and the disk has {free_bytes} free bytes"
        );
        terminate_backend(process_id, &reason);
    }
}

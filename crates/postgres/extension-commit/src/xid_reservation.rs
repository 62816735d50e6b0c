//! Keeps a later writer from assigning an XID that a client of this writer can have seen.
//!
//! Each XID in the log reserves some of the following ones, and every writer starts after those.

use std::sync::atomic::Ordering::SeqCst;

use lakeshared_pgformat::wal::record_types::xlog;
use lakeshared_pgstate::get_last_reserved_xid;
use lakeshared_types::FullXid;
use pgrx::pg_sys::{self, RmgrIds};

use crate::shared::get_shared;

/// Smaller extensions are skipped, so that most commits only read the shared counter.
const MIN_EXTENSION_XID_COUNT: u64 = 64;

/// Returns once `full_xid` is reserved. Earlier commits have usually done that.
pub(crate) extern "C" fn reserve_xid(full_xid: u64) {
    let reserved_xid = &get_shared().positions.last_reserved_xid;
    if full_xid > reserved_xid.load(SeqCst) {
        // SAFETY: the hook may insert WAL. The record has no data, and its header has the XID.
        unsafe {
            pg_sys::XLogBeginInsert();
            pg_sys::XLogFlush(pg_sys::XLogInsert(RmgrIds::RM_XLOG_ID as u8, xlog::NOOP));
        }
        reserved_xid.fetch_max(get_last_reserved_xid(FullXid(full_xid)).0, SeqCst);
    }
}

/// A log majority must hold the commit or prepare record of the current transaction.
pub(crate) fn extend_reservation() {
    let reserved_xid = &get_shared().positions.last_reserved_xid;
    // SAFETY: the function only reads a variable of this process.
    let logged_xid = FullXid(unsafe { pg_sys::GetTopFullTransactionIdIfAny().value });
    let last_xid = get_last_reserved_xid(logged_xid).0;
    if last_xid >= reserved_xid.load(SeqCst) + MIN_EXTENSION_XID_COUNT {
        reserved_xid.fetch_max(last_xid, SeqCst);
    }
}

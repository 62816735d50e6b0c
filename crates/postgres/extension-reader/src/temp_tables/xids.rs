//! Private XIDs, with which PostgreSQL's own visibility rules apply to private tuples.
//!
//! They start at 3 in each session, and never wrap around. `access/private_xids.h` describes how
//! PostgreSQL distinguishes them from the writer's XIDs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use lakeshared_extension_ffi::headers::PrivateXidStatus;
use pgrx::pg_sys::{SubTransactionId, TransactionId};
use pgrx::prelude::*;

const FIRST_XID: u32 = 3;
/// PostgreSQL can order XIDs only within this distance.
const MAX_XID: u32 = i32::MAX as u32;

struct XidLog {
    /// Each XID below this one belongs to a transaction that has ended.
    horizon: u32,
    next_xid: u32,
    /// The XIDs of the current transaction that have not aborted.
    current_xids: BTreeMap<SubTransactionId, u32>,
    aborted_xids: BTreeSet<u32>,
}

thread_local! {
    static XID_LOG: RefCell<XidLog> = const {
        RefCell::new(XidLog {
            horizon: FIRST_XID,
            next_xid: FIRST_XID,
            current_xids: BTreeMap::new(),
            aborted_xids: BTreeSet::new(),
        })
    };
}

/// Returns the XID of the current subtransaction, and assigns one if necessary.
pub(super) fn assign_current_xid() -> TransactionId {
    // SAFETY: the function reads the backend's own state.
    let subtransaction_id = unsafe { pg_sys::GetCurrentSubTransactionId() };
    let xid = XID_LOG.with_borrow_mut(|log| {
        (log.next_xid < MAX_XID).then(|| {
            *log.current_xids
                .entry(subtransaction_id)
                .or_insert_with(|| {
                    log.next_xid += 1;
                    log.next_xid - 1
                })
        })
    });
    let Some(xid) = xid else {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_PROGRAM_LIMIT_EXCEEDED,
            format!("a session on a reader can write in at most {MAX_XID} transactions")
        );
    };
    xid.into()
}

/// Each heap write and row lock calls it before it changes a page.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn assign_xid(relation: pg_sys::Relation) -> TransactionId {
    // SAFETY: PostgreSQL passes an open relation.
    unsafe { crate::smgr::check_heap_write(relation) };
    assign_current_xid()
}

pub(super) extern "C" fn get_xid_status(xid: TransactionId) -> PrivateXidStatus {
    XID_LOG.with_borrow(|log| {
        // A failed speculative insertion leaves an invalid `xmin`.
        if xid == TransactionId::INVALID || log.aborted_xids.contains(&xid.into()) {
            PrivateXidStatus::PRIVATE_XID_ABORTED
        } else if u32::from(xid) < log.horizon {
            PrivateXidStatus::PRIVATE_XID_COMMITTED
        } else {
            PrivateXidStatus::PRIVATE_XID_CURRENT
        }
    })
}

pub(super) extern "C" fn get_xid_horizon() -> TransactionId {
    XID_LOG.with_borrow(|log| log.horizon.into())
}

pub(super) extern "C" fn get_next_xid() -> TransactionId {
    XID_LOG.with_borrow(|log| log.next_xid.into())
}

/// Aborts the innermost subtransaction `first_id`. Each later ID belongs to one of its descendants.
pub(super) fn abort_subtransactions(first_id: SubTransactionId) {
    XID_LOG.with_borrow_mut(|log| {
        let xids = log.current_xids.split_off(&first_id);
        log.aborted_xids.extend(xids.into_values());
    });
}

/// Commits each XID of the current transaction that has not aborted.
pub(super) fn end_transaction() {
    XID_LOG.with_borrow_mut(|log| {
        log.current_xids.clear();
        log.horizon = log.next_xid;
    });
}

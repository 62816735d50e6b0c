//! `WITH HOLD` cursors. Their stored rows have no snapshot, but output functions still
//! look up enum labels and row types in the view.

use std::cell::RefCell;
use std::ffi::{CStr, CString};

use foldhash::HashMap;
use lakeshared_types::Lsn;
use pgrx::PgTupleDesc;
use pgrx::prelude::*;

use crate::privileges;

/// The built-in types whose text depends on users' objects.
const CATALOG_DEPENDENT_TYPES: [pg_sys::Oid; 4] = [
    pg_sys::RECORDOID,
    pg_sys::RECORDARRAYOID,
    pg_sys::REGCLASSOID,
    pg_sys::REGTYPEOID,
];

#[derive(Clone, Copy)]
pub(crate) struct HeldCursor {
    creation_time: pg_sys::TimestampTz,
    pub(crate) lsn: Lsn,
    /// Whether `lakeshared.as_of` selected `lsn`.
    pub(crate) is_earlier: bool,
}

thread_local! {
    static CURSORS: RefCell<HashMap<CString, HeldCursor>> = RefCell::default();
}

/// # Safety
/// `query` must be the argument of `ExecutorRun`.
pub(crate) unsafe fn record_cursor(query: *mut pg_sys::QueryDesc) {
    let is_dependent = |column: &pg_sys::FormData_pg_attribute| {
        column.atttypid.to_u32() >= pg_sys::FirstNormalObjectId
            || CATALOG_DEPENDENT_TYPES.contains(&column.atttypid)
    };
    // SAFETY: a portal has a name, and its running query has a snapshot and a row type.
    unsafe {
        if let Some(portal) = pg_sys::ActivePortal.as_ref()
            && portal.queryDesc == query
            && portal.cursorOptions & pg_sys::CURSOR_OPT_HOLD as i32 != 0
        {
            let (name, lsn) = (CStr::from_ptr(portal.name), Lsn((*(*query).snapshot).lsn));
            let mut cursors = CURSORS.take();
            cursors.retain(|other, _| {
                **other != *name && !pg_sys::GetPortalByName(other.as_ptr()).is_null()
            });
            let columns = PgTupleDesc::from_pg_unchecked((*query).tupDesc);
            if columns.iter().any(is_dependent) {
                let cursor = HeldCursor {
                    creation_time: portal.creation_time,
                    lsn,
                    is_earlier: privileges::is_selected_lsn(lsn),
                };
                cursors.insert(name.to_owned(), cursor);
            }
            CURSORS.set(cursors);
        }
    }
}

/// Returns `None` unless `portal` is a held cursor whose rows need the catalogs.
///
/// # Safety
/// `portal` must be null or an existing portal.
pub(crate) unsafe fn find_cursor(portal: pg_sys::Portal) -> Option<HeldCursor> {
    // SAFETY: the caller's guarantee. A portal has a name.
    let (portal, name) = unsafe { (portal.as_ref()?, CStr::from_ptr((*portal).name)) };
    let cursor = CURSORS.with_borrow(|cursors| cursors.get(name).copied())?;
    (cursor.creation_time == portal.creation_time).then_some(cursor)
}

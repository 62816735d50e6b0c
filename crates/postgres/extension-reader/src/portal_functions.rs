//! The portals whose functions can start further queries, long after the portal's own statement.

use std::cell::RefCell;
use std::ffi::{CStr, CString};

use foldhash::HashMap;
use pgrx::prelude::*;

use crate::cursors::format_plan;

thread_local! {
    /// The creation time of each portal, and the result of [`has_query_function`] for it.
    static RESULTS: RefCell<HashMap<CString, (pg_sys::TimestampTz, bool)>> = RefCell::default();
    /// The `WITH HOLD` cursors that were opened since `COMMIT` last stored their rows.
    static HOLDABLE_NAMES: RefCell<Vec<CString>> = const { RefCell::new(Vec::new()) };
}

/// A plan's invalidation items name its functions and domains that are not built in. A built-in
/// function that runs queries, such as `query_to_xml`, is not parallel safe.
fn has_query_function(plan: &pg_sys::PlannedStmt) -> bool {
    // SAFETY: the caller is in a transaction, and a built-in function exists in every view.
    let is_parallel_safe =
        |oid: u32| unsafe { pg_sys::func_parallel(oid.into()) } as u8 == pg_sys::PROPARALLEL_SAFE;
    !plan.invalItems.is_null()
        || (format_plan(plan).split(":funcid ").skip(1))
            .filter_map(|text| text.split(' ').next()?.parse().ok())
            .any(|oid| oid >= pg_sys::FirstUnpinnedObjectId || !is_parallel_safe(oid))
}

/// Tells whether `portal` is expected to start queries. `statement.rs` checks a query that another
/// portal starts, for example in the check of a domain that only a value names.
///
/// # Safety
/// The portal's query must have been started.
pub(crate) unsafe fn can_start_queries(portal: pg_sys::Portal) -> bool {
    // SAFETY: the caller's guarantee. A portal has a name.
    unsafe {
        let (name, creation_time) = (CStr::from_ptr((*portal).name), (*portal).creation_time);
        match RESULTS.with_borrow(|results| results.get(name).copied()) {
            Some((time, result)) if time == creation_time => result,
            _ => {
                let result = has_query_function(&*(*(*portal).queryDesc).plannedstmt);
                let mut results = RESULTS.take();
                results.retain(|other, _| !pg_sys::GetPortalByName(other.as_ptr()).is_null());
                results.insert(name.to_owned(), (creation_time, result));
                RESULTS.set(results);
                result
            }
        }
    }
}

/// Must be called when an executor starts.
pub(crate) fn record_holdable_cursor() {
    // SAFETY: the active portal exists, and has a name.
    unsafe {
        if let Some(portal) = pg_sys::ActivePortal.as_ref()
            && portal.cursorOptions & pg_sys::CURSOR_OPT_HOLD as i32 != 0
            && portal.queryDesc.is_null()
        {
            let mut names = list_holdable_cursors();
            names.push(CStr::from_ptr(portal.name).to_owned());
            HOLDABLE_NAMES.set(names);
        }
    }
}

/// Returns the names of the `WITH HOLD` cursors whose queries the next `COMMIT` runs to their end.
pub(crate) fn list_holdable_cursors() -> Vec<CString> {
    let mut names = HOLDABLE_NAMES.with_borrow(Vec::clone);
    // SAFETY: each name is a C string, and the result is null or an existing portal.
    names.retain(|name| unsafe {
        (pg_sys::GetPortalByName(name.as_ptr()).as_ref())
            .is_some_and(|portal| !portal.queryDesc.is_null())
    });
    names
}

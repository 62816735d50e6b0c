//! Portals that have a plan from Bind, but take their snapshot at Execute: writes and utility commands.
//!
//! On the writer, locks keep such a plan valid. Here, another statement can move the view in between.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_char};

use foldhash::HashMap;
use lakeshared_types::Lsn;
use pgrx::PgList;
use pgrx::prelude::*;

use crate::{privileges, view};

thread_local! {
    /// The creation time of each portal that has not been executed, the LSN of its plan, and whether
    /// `lakeshared.as_of` selected that.
    static PORTALS: RefCell<HashMap<CString, (pg_sys::TimestampTz, Lsn, bool)>> = RefCell::default();
    /// The portal of the last Bind, until another statement begins or the session becomes idle.
    static LAST_PORTAL: Cell<pg_sys::Portal> = const { Cell::new(std::ptr::null_mut()) };
}

/// Returns the portal whose Execute would continue the statement that its Bind began, or null.
pub(crate) fn take_last_portal() -> pg_sys::Portal {
    LAST_PORTAL.replace(std::ptr::null_mut())
}

fn list_relations(portal: &pg_sys::PortalData) -> Vec<pg_sys::Oid> {
    let mut relations = Vec::new();
    // SAFETY: the lists are not modified or freed, and the walker only reads the query.
    unsafe {
        for plan in PgList::<pg_sys::PlannedStmt>::from_pg(portal.stmts).iter_ptr() {
            let (mut oids, command) = ((*plan).relationOids, (*plan).utilityStmt);
            // `DECLARE`, `CREATE TABLE AS` and `EXPLAIN` contain a query that was analyzed at Bind.
            if !command.is_null() {
                let query = pg_sys::UtilityContainsQuery(command).cast();
                pg_sys::extract_query_dependencies(
                    query,
                    &mut oids,
                    &mut std::ptr::null_mut(),
                    &mut false,
                );
            }
            relations.extend(PgList::<()>::from_pg(oids).iter_oid());
        }
    }
    relations
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn record_bound_portal(name: *const c_char) {
    // SAFETY: `name` is a C string that names a portal.
    unsafe {
        LAST_PORTAL.set(pg_sys::GetPortalByName(name));
        let portal = &*LAST_PORTAL.get();
        if portal.queryDesc.is_null() && !list_relations(portal).is_empty() {
            let (lsn, mut portals) = (view::get_view_lsn(), PORTALS.take());
            portals.retain(|other, _| !pg_sys::GetPortalByName(other.as_ptr()).is_null());
            portals.insert(
                CStr::from_ptr(name).to_owned(),
                (portal.creation_time, lsn, privileges::is_selected_lsn(lsn)),
            );
            PORTALS.set(portals);
        }
    }
}

/// Raises an error if a relation of the portal's plan may differ in the view.
///
/// # Safety
/// `name` must be a C string, and the caller must be about to run its portal.
pub(crate) unsafe fn check_bound_portal(name: *const c_char) {
    // SAFETY: the caller's guarantee.
    let (portal, name) = unsafe { (pg_sys::GetPortalByName(name).as_ref(), CStr::from_ptr(name)) };
    if let Some((creation_time, lsn, is_earlier)) = PORTALS.with_borrow(|portals| portals.get(name).copied())
        && let Some(portal) = portal.filter(|portal| portal.creation_time == creation_time)
        // The plan of an earlier view has the policies of the role's memberships at that time.
        && (is_earlier && lsn != view::get_view_lsn()
            || view::list_invalidated_relations([lsn, view::get_view_lsn()])
            .is_none_or(|oids| list_relations(portal).iter().any(|oid| oids.contains(oid))))
    {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
            "a relation of the portal may have changed between Bind and Execute"
        );
    }
    PORTALS.with_borrow_mut(|portals| portals.remove(name));
}

//! The checks before a view moves to an earlier LSN.
//!
//! Such a view shows the privileges of its time. So unless the user is a superuser now, the move is
//! refused if access to any object that still exists has narrowed since.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_int};

use foldhash::HashSet;
use lakeshared_extension_pages::text::read_c_string;
use lakeshared_types::Lsn;
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;

use crate::view;

const ACCESS_FACTS_QUERY: &str = concat!(include_str!("access_facts.sql"), "\0");

#[derive(Clone, Copy)]
struct Approval {
    user: Oid,
    lsn: Lsn,
    fresh_lsn: Lsn,
}

thread_local! {
    /// The last successful check, which stays valid until a catalog changes.
    static APPROVAL: Cell<Option<Approval>> = const { Cell::new(None) };
    static IS_CHECK_RUNNING: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn is_check_running() -> bool {
    IS_CHECK_RUNNING.get()
}

fn are_catalogs_equal(first: Lsn, second: Lsn) -> bool {
    view::list_invalidations(first, second).is_some_and(|messages| messages.is_empty())
}

/// Moves the view to `lsn`, or raises an error. The history at `lsn` must be held.
pub(crate) fn move_to_earlier_view(lsn: Lsn, fresh_lsn: Lsn) {
    // SAFETY: the function reads the backend's own state.
    let user = unsafe { pg_sys::GetUserId() };
    let is_approved = APPROVAL.get().is_some_and(|approval| {
        (approval.user, approval.lsn) == (user, lsn)
            && are_catalogs_equal(approval.fresh_lsn, fresh_lsn)
    });
    if !is_approved && !are_catalogs_equal(lsn, fresh_lsn) {
        check_access(user, lsn, fresh_lsn);
    }
    APPROVAL.set(Some(Approval {
        user,
        lsn,
        fresh_lsn,
    }));
    view::move_view(lsn);
}

fn check_access(user: Oid, lsn: Lsn, fresh_lsn: Lsn) {
    view::move_view(fresh_lsn);
    check_database_exists(lsn);
    // SAFETY: the caller is in a transaction.
    if unsafe { pg_sys::superuser_arg(user) } {
        return;
    }
    let current_facts = list_access_facts();
    let current_objects: HashSet<&CString> = current_facts.iter().map(|fact| &fact.0).collect();
    view::move_view(lsn);
    let earlier_facts = list_access_facts();
    let mut lost_facts = earlier_facts.difference(&current_facts);
    if let Some((object, _)) = lost_facts.find(|fact| current_objects.contains(&fact.0)) {
        view::move_view(fresh_lsn);
        // SAFETY: `object` is a C string.
        let object = unsafe { read_c_string(object.as_ptr()) };
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE,
            format!("only a superuser can read at LSN {lsn}"),
            format!("Access to the {object} was restricted or redefined after that position.")
        );
    }
}

fn check_database_exists(lsn: Lsn) {
    let column = pg_sys::Anum_pg_database_oid as pg_sys::AttrNumber;
    // SAFETY: PostgreSQL sets this once, on the only thread of a backend.
    let database = unsafe { pg_sys::MyDatabaseId };
    if view::list_row_xmins(pg_sys::DatabaseRelationId, column, database, lsn).is_empty() {
        let message = format!("the current database did not exist at LSN {lsn}");
        ereport!(ERROR, PgSqlErrorCode::ERRCODE_INVALID_CATALOG_NAME, message);
    }
}

/// Returns pairs of an object and a fact, as of the view. The query runs as the bootstrap
/// superuser with a safe search path, and does not count as the transaction's first query.
fn list_access_facts() -> HashSet<(CString, CString)> {
    let (mut user, mut context) = (Oid::INVALID, 0);
    IS_CHECK_RUNNING.set(true);
    // SAFETY: the caller is in a transaction, whose abort undoes each of these steps.
    let run_query = move || unsafe {
        pg_sys::GetUserIdAndSecContext(&mut user, &mut context);
        let restricted_context = context | pg_sys::SECURITY_RESTRICTED_OPERATION as c_int;
        pg_sys::SetUserIdAndSecContext(pg_sys::BOOTSTRAP_SUPERUSERID.into(), restricted_context);
        let nest_level = pg_sys::NewGUCNestLevel();
        pg_sys::RestrictSearchPath();
        // A parallel plan would take the transaction's snapshot, at the wrong LSN.
        pg_sys::set_config_option(
            c"max_parallel_workers_per_gather".as_ptr(),
            c"0".as_ptr(),
            pg_sys::GucContext::PGC_USERSET,
            pg_sys::GucSource::PGC_S_SESSION,
            pg_sys::GucAction::GUC_ACTION_SAVE,
            true,
            0,
            false,
        );
        pg_sys::PushCopiedSnapshot(pg_sys::GetCatalogSnapshot(pg_sys::RelationRelationId));
        let facts = fetch_access_facts();
        pg_sys::PopActiveSnapshot();
        pg_sys::AtEOXact_GUC(false, nest_level);
        pg_sys::SetUserIdAndSecContext(user, context);
        facts
    };
    let query = PgTryBuilder::new(run_query);
    query.finally(|| IS_CHECK_RUNNING.set(false)).execute()
}

/// # Safety
/// A snapshot must be active.
unsafe fn fetch_access_facts() -> HashSet<(CString, CString)> {
    // SAFETY: the query returns two columns of text that are never null, which are copied before
    // `SPI_finish` frees them.
    unsafe {
        pg_sys::SPI_connect();
        let (mut argument_type, mut argument) = (pg_sys::OIDOID, pg_sys::MyDatabaseId.into());
        let (query, nulls) = (ACCESS_FACTS_QUERY.as_ptr().cast(), std::ptr::null());
        let status = pg_sys::SPI_execute_with_args(
            query,
            1,
            &mut argument_type,
            &mut argument,
            nulls,
            true,
            0,
        );
        assert_eq!(status, pg_sys::SPI_OK_SELECT as c_int, "the query is valid");
        let table = &*pg_sys::SPI_tuptable;
        let get_text = |index: u64, column| {
            let row = *table.vals.add(index as usize);
            CStr::from_ptr(pg_sys::SPI_getvalue(row, table.tupdesc, column)).to_owned()
        };
        let rows = (0..table.numvals).map(|index| (get_text(index, 1), get_text(index, 2)));
        let facts = rows.collect();
        pg_sys::SPI_finish();
        facts
    }
}

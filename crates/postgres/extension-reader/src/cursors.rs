//! Queries whose snapshot has another LSN than the view: a cursor or a portal of an earlier
//! statement, the queries of the stable functions that it calls, and those of a `REPEATABLE READ`
//! transaction after access has narrowed.
//!
//! They get definitions from the view and pages from the snapshot. **Invariant:** such a query opens
//! only relations that have the same definition at both LSNs. `view.rs` guards those already open.

use std::cell::RefCell;
use std::ffi::{c_char, c_int};
use std::sync::OnceLock;

use foldhash::HashSet;
use lakeshared_types::Lsn;
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;
use pgrx::{PgList, PgRelation};

use crate::unguarded::{self, run_guarded};
use crate::{temp_tables, versions, view};

const LOCK_MODE: pg_sys::LOCKMODE = pg_sys::AccessShareLock as pg_sys::LOCKMODE;

/// Each catalog that defines what a query reads from a relation, and its column for the relation.
const DEFINITION_CATALOGS: [(u32, pg_sys::AttrNumber); 7] = [
    (1259, 1), // pg_class.oid
    (1249, 1), // pg_attribute.attrelid
    (2610, 2), // pg_index.indrelid
    (2606, 8), // pg_constraint.conrelid
    (2611, 2), // pg_inherits.inhparent
    (2618, 3), // pg_rewrite.ev_class
    (3256, 3), // pg_policy.polrelid
];

static PREVIOUS_PLANNER_HOOK: OnceLock<pg_sys::planner_hook_type> = OnceLock::new();
static PREVIOUS_RUN_HOOK: OnceLock<pg_sys::ExecutorRun_hook_type> = OnceLock::new();

thread_local! {
    /// The last comparison, because a cursor can call a function for each row.
    static COMPARISON: RefCell<Option<Comparison>> = const { RefCell::new(None) };
}

struct Comparison {
    lsns: [Lsn; 2],
    /// The relations with an invalidation between `lsns` that are not yet known to be unchanged.
    /// `None` if the messages are lost or a catalog was rewritten, which prevents a comparison.
    unverified_relations: Option<HashSet<Oid>>,
}

fn list_invalidated_relations([first, second]: [Lsn; 2]) -> Option<HashSet<Oid>> {
    let mut relations = HashSet::default();
    for message in view::list_invalidations(first, second)? {
        // SAFETY: the union consists of integers.
        match unsafe { (i32::from(message.id), message.rc.relId) } {
            (pg_sys::SHAREDINVALCATALOG_ID | pg_sys::SHAREDINVALRELMAP_ID, _)
            | (pg_sys::SHAREDINVALRELCACHE_ID, Oid::INVALID) => {
                return None;
            }
            (pg_sys::SHAREDINVALRELCACHE_ID, relation) => relations.extend([relation]),
            _ => {}
        }
    }
    Some(relations)
}

/// `operation` must not call PostgreSQL.
fn with_unverified_relations(
    lsns: [Lsn; 2],
    operation: impl FnOnce(&mut HashSet<Oid>) -> bool,
) -> Option<bool> {
    COMPARISON.with_borrow_mut(|comparison| {
        comparison.take_if(|comparison| comparison.lsns != lsns);
        let comparison = comparison.get_or_insert_with(|| Comparison {
            lsns,
            unverified_relations: list_invalidated_relations(lsns),
        });
        comparison.unverified_relations.as_mut().map(operation)
    })
}

/// `VACUUM` and `ANALYZE` invalidate a relation too, but update in place and so keep each `xmin`.
fn is_definition_equal(relation: Oid, lsns: [Lsn; 2]) -> bool {
    match with_unverified_relations(lsns, |relations| relations.contains(&relation)) {
        None => return false,
        Some(false) => return true,
        Some(true) => {}
    }
    // The file of a mapped catalog or of its index changes without an update of `pg_class`.
    let is_equal = u32::from(relation) >= pg_sys::FirstNormalObjectId
        && DEFINITION_CATALOGS.iter().all(|&(catalog, column)| {
            let [first, second] =
                lsns.map(|lsn| view::list_row_xmins(catalog.into(), column, relation, lsn));
            first == second
        });
    if is_equal {
        with_unverified_relations(lsns, |relations| relations.remove(&relation));
    }
    is_equal
}

/// Returns `None` for a relation that does not exist in the view.
fn open_relation(relation: Oid) -> Option<PgRelation> {
    // SAFETY: the caller is in a transaction, at whose end the lock is released.
    unsafe {
        let entry = pg_sys::try_relation_open(relation, LOCK_MODE);
        (!entry.is_null()).then(|| PgRelation::from_pg_owned(entry))
    }
}

/// Raises an error if `relation` or one of its indexes differs between `lsns`.
fn check_relation(relation: &PgRelation, lsns: [Lsn; 2]) {
    // SAFETY: the relation is open, and the function returns a new list of OIDs.
    let indexes = unsafe { PgList::<()>::from_pg(pg_sys::RelationGetIndexList(relation.as_ptr())) };
    let mut parts = std::iter::once(relation.oid()).chain(indexes.iter_oid());
    if !relation.rd_islocaltemp && !parts.all(|part| is_definition_equal(part, lsns)) {
        let reason = "or one of its indexes may have changed after the snapshot of an open cursor";
        // SAFETY: the relation is open.
        unsafe { view::report_conflict(PgLogLevel::ERROR, relation.as_ptr(), reason) };
    }
}

/// Calls `check` for each relation of `query`, unless its snapshot has the view's LSN.
///
/// # Safety
/// `query` must be an argument of an executor hook.
unsafe fn check_relations(query: *mut pg_sys::QueryDesc, check: fn(&PgRelation, [Lsn; 2])) {
    // SAFETY: the caller's guarantee. The list is not modified or freed.
    unsafe {
        let Some(snapshot) = (*query).snapshot.as_ref() else {
            return;
        };
        let lsns = [Lsn(snapshot.lsn), view::get_view_lsn()];
        if lsns[0] != lsns[1] {
            let relations = PgList::<()>::from_pg((*(*query).plannedstmt).relationOids);
            (relations.iter_oid().filter_map(open_relation))
                .for_each(|relation| check(&relation, lsns));
        }
    }
}

/// # Safety
/// `query` must be the argument of `ExecutorStart`.
pub(crate) unsafe fn check_query_start(query: *mut pg_sys::QueryDesc) {
    // SAFETY: the caller's guarantee.
    unsafe {
        // As on the writer, a revoked privilege is reported as such.
        let (snapshot, plan) = ((*query).snapshot.as_ref(), &*(*query).plannedstmt);
        if snapshot.is_some_and(|snapshot| Lsn(snapshot.lsn) != view::get_view_lsn()) {
            pg_sys::ExecCheckPermissions(plan.rtable, plan.permInfos, true);
        }
        check_relations(query, check_relation);
    }
}

/// A TOAST table and its index are opened for each value, so each `FETCH` must check them.
unsafe extern "C-unwind" fn run_executor(
    query: *mut pg_sys::QueryDesc,
    direction: pg_sys::ScanDirection::Type,
    row_count: u64,
    is_single_run: bool,
) {
    fn check_toast_table(relation: &PgRelation, lsns: [Lsn; 2]) {
        // SAFETY: an open relation has a `pg_class` row.
        let toast_oid = unsafe { (*relation.rd_rel).reltoastrelid };
        if let Some(toast_table) = open_relation(toast_oid) {
            check_relation(&toast_table, lsns);
        }
    }
    // SAFETY: the arguments are passed on unchanged.
    unsafe {
        run_guarded(|| check_relations(query, check_toast_table));
        let hook = PREVIOUS_RUN_HOOK.get().copied().flatten();
        hook.unwrap_or(unguarded::standard_ExecutorRun)(query, direction, row_count, is_single_run);
    }
}

/// The planner reads the files that the view names, so it must read them at the view's LSN.
unsafe extern "C-unwind" fn plan_query(
    query: *mut pg_sys::Query,
    text: *const c_char,
    mut options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    if !temp_tables::can_use_parallel_workers() {
        options &= !(pg_sys::CURSOR_OPT_PARALLEL_OK as c_int);
    }
    // SAFETY: the arguments are passed on unchanged. After an error, the abort pops the snapshot.
    unsafe {
        let is_pushed = run_guarded(|| {
            let needs_snapshot = versions::get_read_lsn() != view::get_view_lsn();
            if needs_snapshot {
                pg_sys::PushCopiedSnapshot(pg_sys::GetCatalogSnapshot(pg_sys::RelationRelationId));
            }
            needs_snapshot
        });
        let hook = PREVIOUS_PLANNER_HOOK.get().copied().flatten();
        let plan = hook.unwrap_or(unguarded::standard_planner)(query, text, options, parameters);
        if is_pushed {
            run_guarded(|| pg_sys::PopActiveSnapshot());
        }
        plan
    }
}

pub(crate) fn install_hooks() {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe {
        PREVIOUS_PLANNER_HOOK.get_or_init(|| pg_sys::planner_hook);
        pg_sys::planner_hook = Some(plan_query);
        PREVIOUS_RUN_HOOK.get_or_init(|| pg_sys::ExecutorRun_hook);
        pg_sys::ExecutorRun_hook = Some(run_executor);
    }
}

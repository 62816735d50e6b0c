//! A third party's planner hooks, for `tests/test_other_libraries.py`.
//!
//! Its path hook needs state that its planner hook sets. It replaces the paths of each table named
//! `hidden` by a custom path that returns no row. So it does for `archive`, while its own catalog
//! `empty_marks` has a row. Like TimescaleDB, it registers a `ColumnarScan`.
//! Its hook for upper relations raises an error if a path of the input relation has been freed.
//! Its SQL function scans a table with `SnapshotSelf`, as TimescaleDB scans its catalog.
//! Like TimescaleDB's, its utility hook refuses `CREATE TABLE AS` in a read-only transaction, and
//! `ANALYZE` during recovery.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;

use pgrx::pg_sys::{self, List, NodeTag, PlannerInfo, RelOptInfo};
use pgrx::prelude::*;

pgrx::pg_module_magic!();

static mut PREVIOUS_PLANNER_HOOK: pg_sys::planner_hook_type = None;
static mut PREVIOUS_PATH_HOOK: pg_sys::set_rel_pathlist_hook_type = None;
static mut PREVIOUS_UPPER_HOOK: pg_sys::create_upper_paths_hook_type = None;
static mut PLANNER_DEPTH: u32 = 0;
static mut PATH_METHODS: pg_sys::CustomPathMethods = pg_sys::CustomPathMethods {
    CustomName: c"EmptyScan".as_ptr(),
    PlanCustomPath: Some(create_empty_plan),
    ReparameterizeCustomPathByChild: None,
};
static mut SCAN_METHODS: pg_sys::CustomScanMethods = pg_sys::CustomScanMethods {
    CustomName: c"ColumnarScan".as_ptr(),
    CreateCustomScanState: None,
};

#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    // SAFETY: Only the backend's thread uses hooks.
    unsafe {
        pg_sys::RegisterCustomScanMethods(&raw const SCAN_METHODS);
        PREVIOUS_PLANNER_HOOK = (&raw mut pg_sys::planner_hook).replace(Some(plan_query));
        PREVIOUS_PATH_HOOK = (&raw mut pg_sys::set_rel_pathlist_hook).replace(Some(replace_paths));
        PREVIOUS_UPPER_HOOK =
            (&raw mut pg_sys::create_upper_paths_hook).replace(Some(check_input_paths));
        pg_sys::ProcessUtility_hook = Some(process_utility);
    }
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn process_utility(
    statement: *mut pg_sys::PlannedStmt,
    query_text: *const c_char,
    is_tree_read_only: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
    receiver: *mut pg_sys::DestReceiver,
    completion: *mut pg_sys::QueryCompletion,
) {
    // SAFETY: The arguments are passed on unchanged.
    unsafe {
        if pgrx::is_a((*statement).utilityStmt, NodeTag::T_CreateTableAsStmt) {
            pg_sys::PreventCommandIfReadOnly(c"CREATE TABLE AS".as_ptr());
        } else if pgrx::is_a((*statement).utilityStmt, NodeTag::T_VacuumStmt) {
            pg_sys::PreventCommandDuringRecovery(c"ANALYZE".as_ptr());
        }
        pg_sys::standard_ProcessUtility(
            statement,
            query_text,
            is_tree_read_only,
            context,
            parameters,
            environment,
            receiver,
            completion,
        );
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn plan_query(
    query: *mut pg_sys::Query,
    query_text: *const c_char,
    cursor_options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    // SAFETY: The arguments are passed on unchanged.
    unsafe {
        let hook = PREVIOUS_PLANNER_HOOK.expect("lakeshared is loaded first");
        PLANNER_DEPTH += 1;
        let statement = pg_sys::ffi::pg_guard_ffi_boundary(|| {
            hook(query, query_text, cursor_options, parameters)
        });
        PLANNER_DEPTH -= 1;
        statement
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn replace_paths(
    root: *mut PlannerInfo,
    rel: *mut RelOptInfo,
    range_index: pg_sys::Index,
    entry: *mut pg_sys::RangeTblEntry,
) {
    // SAFETY: The arguments are planner structures.
    unsafe {
        assert!(PLANNER_DEPTH > 0, "the planner hook was skipped");
        if let Some(hook) = PREVIOUS_PATH_HOOK {
            pg_sys::ffi::pg_guard_ffi_boundary(|| hook(root, rel, range_index, entry));
        }
        let name = pg_sys::get_rel_name((*entry).relid);
        let has_name = |expected| !name.is_null() && CStr::from_ptr(name) == expected;
        let is_marked =
            || count_self_visible_rows(pg_sys::RelnameGetRelid(c"empty_marks".as_ptr())) > 0;
        if !(has_name(c"hidden") || has_name(c"archive") && is_marked()) {
            return;
        }
        let mut path = PgBox::<pg_sys::CustomPath>::alloc_node(NodeTag::T_CustomPath);
        path.path.pathtype = NodeTag::T_CustomScan;
        path.path.parent = rel;
        path.path.pathtarget = (*rel).reltarget;
        path.path.rows = (*rel).rows;
        path.path.total_cost = (*rel).rows;
        path.methods = &raw const PATH_METHODS;
        ((*rel).pathlist, (*rel).partial_pathlist) = (null_mut(), null_mut());
        pg_sys::add_path(rel, path.into_pg().cast());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_input_paths(
    root: *mut PlannerInfo,
    stage: pg_sys::UpperRelationKind::Type,
    input_rel: *mut RelOptInfo,
    rel: *mut RelOptInfo,
    extra: *mut c_void,
) {
    // SAFETY: The arguments are planner structures. A freed path stays in the planner's memory context,
    // with a free list pointer in place of its node tag.
    unsafe {
        if let Some(hook) = PREVIOUS_UPPER_HOOK {
            pg_sys::ffi::pg_guard_ffi_boundary(|| hook(root, stage, input_rel, rel, extra));
        }
        let paths = input_rel.as_ref().map_or(null_mut(), |rel| rel.pathlist);
        for index in 0..paths.as_ref().map_or(0, |list| list.length) {
            let tag = *pg_sys::list_nth(paths, index).cast::<u32>();
            let path_tags = NodeTag::T_Path as u32..=NodeTag::T_LimitPath as u32;
            assert!(path_tags.contains(&tag), "input path {index} is freed");
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn create_empty_plan(
    _root: *mut PlannerInfo,
    _rel: *mut RelOptInfo,
    _path: *mut pg_sys::CustomPath,
    targets: *mut List,
    _clauses: *mut List,
    _inputs: *mut List,
) -> *mut pg_sys::Plan {
    // SAFETY: The planner's memory context is current.
    unsafe {
        let mut result = PgBox::<pg_sys::Result>::alloc_node(NodeTag::T_Result);
        result.plan.targetlist = targets;
        let condition = pg_sys::makeBoolConst(false, false);
        result.resconstantqual = pg_sys::lappend(null_mut(), condition.cast()).cast();
        result.into_pg().cast()
    }
}

#[pg_extern]
fn count_self_visible_rows(table_oid: pg_sys::Oid) -> i64 {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    // SAFETY: The table is open and locked during the scan.
    unsafe {
        let table = pg_sys::table_open(table_oid, lock_mode);
        let snapshot = &raw mut pg_sys::SnapshotSelfData;
        let scan =
            pg_sys::systable_beginscan(table, pg_sys::InvalidOid, false, snapshot, 0, null_mut());
        let row_count = std::iter::from_fn(|| pg_sys::systable_getnext(scan).as_ref()).count();
        pg_sys::systable_endscan(scan);
        pg_sys::table_close(table, lock_mode);
        row_count as i64
    }
}

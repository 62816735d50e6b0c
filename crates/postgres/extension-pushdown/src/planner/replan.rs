//! The second plan of a statement, to which [`crate::executor`] switches if the first one is slow.
//!
//! The cost of a row plan has no useful bound when an estimate is wrong. The second plan ignores
//! costs: it gives scan nodes everything that they can evaluate, and avoids nested loops. It is made
//! only when needed, from a copy of the query that the first plan carries.

use std::cell::Cell;
use std::ffi::{c_char, c_int};
use std::ptr::null_mut;

use pgrx::pg_sys::{
    self, AsPgCStr, NodeTag, PlannedStmt, Query, QueryDesc, RTEKind, RangeTblEntry,
};

use super::scoped_value::run_with_value;
use super::table::is_large_table;
use super::{Rel, Root, has_other_path_hooks, list_enclosing_levels, run_planner};
use crate::executor::hash_parser_settings;
use crate::nodes::{Pointer, read_c_string, read_cells};
use crate::settings::{
    ColumnarMode, MIN_TABLE_BLOCK_COUNT, MODE, PLAN_SWITCH_DELAY_MILLIS, STARTUP_COST,
};
use crate::unguarded::run_guarded;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PlanKind {
    /// No other plan can replace it.
    Only,
    /// Its statement is `query`, from which the second plan would be made.
    First {
        query: *mut Query,
    },
    Second,
    /// An alternative first plan, without columnar scans.
    Rows,
}

#[derive(Clone, Copy)]
struct PlanningState {
    kind: PlanKind,
    /// Whether a columnar path replaces all others in the current query level.
    is_forced: bool,
    /// Whether a large table can be read for any number of rows.
    has_unbounded_table: bool,
    /// Whether a plan of the kind [`PlanKind::Rows`] may cost less.
    needs_row_plan: bool,
}

impl PlanningState {
    const fn new(kind: PlanKind) -> PlanningState {
        PlanningState {
            kind,
            is_forced: false,
            has_unbounded_table: false,
            needs_row_plan: false,
        }
    }
}

thread_local! {
    static STATE: Cell<PlanningState> = const { Cell::new(PlanningState::new(PlanKind::Only)) };
}

/// Calls `plan`, which makes a plan of this `kind`, with a state of its own.
///
/// # Safety
/// `plan` and the caller must follow the rules of [`crate::unguarded`].
pub unsafe fn run_planning<T: Copy>(kind: PlanKind, plan: impl FnOnce() -> T) -> T {
    // SAFETY: The caller's guarantee.
    unsafe { run_with_value(&STATE, PlanningState::new(kind), plan) }
}

/// Returns whether `statement` may need a second plan. A small table is a reason only if a subquery
/// is expected to read it many times.
pub fn may_be_slow(statement: Pointer<PlannedStmt>) -> bool {
    /// About the cost of four sequential scans of one block.
    const REPEATED_READ_COST: f64 = 8.0;
    // SAFETY: A statement has a plan.
    let cost = unsafe { (*statement.read().planTree).total_cost };
    let is_costly = cost >= f64::from(MIN_TABLE_BLOCK_COUNT.get()) * REPEATED_READ_COST;
    STATE.get().has_unbounded_table || (is_costly && !statement.read().subplans.is_null())
}

pub fn is_columnar_forced() -> bool {
    STATE.get().is_forced
}

pub fn is_row_plan_forced() -> bool {
    STATE.get().kind == PlanKind::Rows
}

pub fn request_row_plan() {
    STATE.set(PlanningState {
        needs_row_plan: true,
        ..STATE.get()
    });
}

/// Returns a plan without columnar scans if one was requested and costs less than the start of a
/// columnar scan. Otherwise returns `statement`, the first plan.
///
/// # Safety
/// The other arguments must be those of the planner hook, whose first plan is not ended yet.
pub unsafe fn choose_first_plan(
    statement: *mut PlannedStmt,
    query_text: *const c_char,
    cursor_options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut PlannedStmt {
    let (true, PlanKind::First { query }) = (STATE.get().needs_row_plan, STATE.get().kind) else {
        return statement;
    };
    // A statement with a parallel plan has no second plan.
    let cursor_options = cursor_options & !(pg_sys::CURSOR_OPT_PARALLEL_OK as c_int);
    // SAFETY: The caller's guarantee. A statement has a plan.
    unsafe {
        let query = run_guarded(|| pg_sys::copyObjectImpl(query.cast()));
        let row_plan = run_planning(PlanKind::Rows, || {
            run_planner(query.cast(), query_text, cursor_options, parameters)
        });
        match (*(*row_plan).planTree).total_cost < STARTUP_COST.get() {
            true => row_plan,
            false => statement,
        }
    }
}

fn is_correlated(root: Root) -> bool {
    list_enclosing_levels(root)
        .skip(1)
        .any(|level| !level.read().plan_params.is_null())
}

/// Returns whether a second plan limits the time that a row plan for `root` can waste.
pub fn has_second_plan(root: Root) -> bool {
    let state = STATE.get();
    let PlanKind::First { query } = state.kind else {
        return false;
    };
    // SAFETY: The copy of the query outlives its planning.
    let is_volatile = unsafe { pg_sys::contain_volatile_functions(query.cast()) };
    state.has_unbounded_table && !is_volatile && !is_correlated(root)
}

/// A correlated subquery runs for each outer row, so it keeps its cheapest plan. The enclosing level
/// turns it into a join if possible.
pub fn enter_level(root: Root) {
    let state = STATE.get();
    let is_forced = state.kind == PlanKind::Second && !is_correlated(root);
    STATE.set(PlanningState { is_forced, ..state });
}

pub fn observe_relation(root: Root, rel: Rel) {
    let state = STATE.get();
    let has_unbounded_table =
        state.has_unbounded_table || (is_large_table(root, rel) && !is_single_row(root, rel));
    STATE.set(PlanningState {
        has_unbounded_table,
        ..state
    });
}

/// Returns whether the conditions of `rel` cover a unique index.
pub fn is_single_row(root: Root, rel: Rel) -> bool {
    // SAFETY: The arguments are planner structures.
    unsafe {
        pg_sys::relation_has_unique_index_for(
            root.as_ptr(),
            rel.as_ptr(),
            null_mut(),
            null_mut(),
            null_mut(),
        )
    }
}

/// Writes and plain reads of one table do not pay for a copy of their query.
///
/// A second plan bypasses the planner hooks of later libraries, on which their path hooks can depend.
pub fn may_need_second_plan(query: Pointer<Query>, cursor_options: c_int) -> bool {
    let query = query.read();
    // SAFETY: The range table is a list of entries.
    let is_one_table = || unsafe {
        matches!(read_cells(query.rtable), [cell] if (*cell.ptr_value.cast::<RangeTblEntry>()).rtekind == RTEKind::RTE_RELATION)
    };
    query.commandType == pg_sys::CmdType::CMD_SELECT
        && !query.hasModifyingCTE
        && query.rowMarks.is_null()
        && cursor_options & pg_sys::CURSOR_OPT_FAST_PLAN as c_int == 0
        && MODE.get() == ColumnarMode::Auto
        && PLAN_SWITCH_DELAY_MILLIS.get() >= 0
        && !has_other_path_hooks()
        && (query.hasSubLinks
            || (!query.rtable.is_null()
                && (query.hasAggs || !query.limitCount.is_null() || !is_one_table())))
}

/// Stores `query` in `statement`, if running that in part has no effect and can be abandoned.
///
/// A plan has no field for an extension, so the query is in a last range table entry that no node
/// refers to. PostgreSQL has removed the queries of all other entries. The entry's unused `ctename`
/// holds the result of [`hash_parser_settings`].
pub fn attach_query(statement: Pointer<PlannedStmt>, query: Pointer<Query>) {
    let plan = statement.read();
    // SAFETY: The arguments are nodes, and the name is a C string.
    unsafe {
        if plan.parallelModeNeeded
            || !plan.rowMarks.is_null()
            || pg_sys::contain_volatile_functions(query.as_ptr().cast())
        {
            return;
        }
        let entry = Pointer::allocate(RangeTblEntry {
            type_: NodeTag::T_RangeTblEntry,
            rtekind: RTEKind::RTE_SUBQUERY,
            subquery: query.as_ptr(),
            ctename: hash_parser_settings().to_string().as_pg_cstr(),
            eref: pg_sys::makeAlias(c"statement".as_ptr(), null_mut()),
            ..RangeTblEntry::default()
        });
        (*statement.as_ptr()).rtable = pg_sys::lappend(plan.rtable, entry.as_ptr().cast());
    }
}

fn find_last_entry(statement: Pointer<PlannedStmt>) -> Option<Pointer<RangeTblEntry>> {
    // SAFETY: The range table is a list of entries.
    unsafe { Pointer::from_nullable(read_cells(statement.read().rtable).last()?.ptr_value.cast()) }
}

pub fn find_attached_query(statement: Pointer<PlannedStmt>) -> Option<Pointer<Query>> {
    // SAFETY: An entry has a query or null.
    unsafe { Pointer::from_nullable(find_last_entry(statement)?.read().subquery) }
}

/// `statement` must have an attached query.
pub fn find_attached_settings_hash(statement: Pointer<PlannedStmt>) -> Option<u64> {
    // SAFETY: The name is null or a C string.
    let text = unsafe { read_c_string(find_last_entry(statement)?.read().ctename) };
    text.parse().ok()
}

/// Returns the second plan for the statement that `execution` runs.
///
/// # Safety
/// The caller must follow the rules of [`crate::unguarded`].
pub unsafe fn plan_on_scan_nodes(execution: Pointer<QueryDesc>) -> Option<Pointer<PlannedStmt>> {
    // A library can be loaded after the first plan was cached.
    if has_other_path_hooks() {
        return None;
    }
    let execution = execution.read();
    // SAFETY: The query is valid as long as the first plan is. An abort also restores the setting.
    unsafe {
        let query = find_attached_query(Pointer::from_nullable(execution.plannedstmt)?)?;
        let (query, nest_level) = run_guarded(|| {
            let nest_level = pg_sys::NewGUCNestLevel();
            pg_sys::set_config_option(
                c"enable_nestloop".as_ptr(),
                c"off".as_ptr(),
                pg_sys::GucContext::PGC_USERSET,
                pg_sys::GucSource::PGC_S_SESSION,
                pg_sys::GucAction::GUC_ACTION_SAVE,
                true,
                0,
                false,
            );
            (pg_sys::copyObjectImpl(query.as_ptr().cast()), nest_level)
        });
        let is_generic = pg_sys::plan_cache_mode
            == pg_sys::PlanCacheMode::PLAN_CACHE_MODE_FORCE_GENERIC_PLAN as c_int;
        let parameters = if is_generic {
            null_mut()
        } else {
            execution.params
        };
        let statement = run_planning(PlanKind::Second, || {
            run_planner(query.cast(), execution.sourceText, 0, parameters)
        });
        run_guarded(|| pg_sys::AtEOXact_GUC(true, nest_level));
        (*statement).jitFlags = pg_sys::PGJIT_NONE as c_int;
        Pointer::from_nullable(statement)
    }
}

//! The planner hooks, which offer a ColumnarScan for each table, join, aggregation and top-N.
//!
//! The hooks follow the rules of [`crate::unguarded`].

mod describe;
mod distinct_on;
mod grouping;
mod join;
mod join_order;
mod path;
mod path_tree;
mod projection;
mod state;
mod table;
mod top_n;

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use pgrx::pg_sys::{
    self, JoinPathExtraData, JoinType, List, PlannerInfo, RangeTblEntry, RelOptInfo,
    UpperRelationKind,
};

use self::describe::JoinInputs;
use crate::nodes::{Pointer, read_expressions};
use crate::settings::{ColumnarMode, MODE};
use crate::translate::Unsupported;
use crate::unguarded::{self, run_guarded};

type Root = Pointer<PlannerInfo>;
type Rel = Pointer<RelOptInfo>;

struct PreviousHooks {
    planner: pg_sys::planner_hook_type,
    set_rel_pathlist: pg_sys::set_rel_pathlist_hook_type,
    set_join_pathlist: pg_sys::set_join_pathlist_hook_type,
    join_search: pg_sys::join_search_hook_type,
    create_upper_paths: pg_sys::create_upper_paths_hook_type,
}

static PREVIOUS_HOOKS: OnceLock<PreviousHooks> = OnceLock::new();

thread_local! {
    /// The query that is being planned for a cursor, if any.
    static CURSOR_QUERY: Cell<*mut pg_sys::Query> = const { Cell::new(ptr::null_mut()) };
    /// Whether the statement has a base relation that is worth a columnar path.
    static HAS_COSTLY_RELATION: Cell<bool> = const { Cell::new(false) };
}

pub fn install_planner_hooks() {
    // SAFETY: The postmaster has one thread.
    PREVIOUS_HOOKS.get_or_init(|| unsafe {
        PreviousHooks {
            planner: (&raw mut pg_sys::planner_hook).replace(Some(plan_query)),
            set_rel_pathlist: (&raw mut pg_sys::set_rel_pathlist_hook)
                .replace(Some(add_base_paths)),
            set_join_pathlist: (&raw mut pg_sys::set_join_pathlist_hook)
                .replace(Some(observe_join)),
            join_search: (&raw mut pg_sys::join_search_hook).replace(Some(search_joins)),
            create_upper_paths: (&raw mut pg_sys::create_upper_paths_hook)
                .replace(Some(add_upper_paths)),
        }
    });
}

fn get_previous_hooks() -> &'static PreviousHooks {
    PREVIOUS_HOOKS.get().expect("the hooks are installed")
}

fn is_columnar_required() -> bool {
    MODE.get() == ColumnarMode::Require
}

fn is_columnar_preferred() -> bool {
    matches!(MODE.get(), ColumnarMode::Prefer | ColumnarMode::Require)
}

fn is_columnar_enabled() -> bool {
    MODE.get() != ColumnarMode::Off
}

fn is_scan_or_join(rel: Rel) -> bool {
    rel.reloptkind != pg_sys::RelOptKind::RELOPT_UPPER_REL
}

/// Returns whether the query must keep a row plan, because a later statement may name its cursor in
/// WHERE CURRENT OF.
fn is_updatable_cursor(root: Root) -> bool {
    // SAFETY: The fields are planner structures.
    let is_simple = || unsafe {
        let query = &*root.parse;
        pg_sys::bms_num_members(root.all_baserels) == 1
            && !query.hasAggs
            && query.groupClause.is_null()
    };
    CURSOR_QUERY.get() == root.parse && !is_columnar_required() && is_simple()
}

unsafe extern "C-unwind" fn plan_query(
    query: *mut pg_sys::Query,
    query_text: *const c_char,
    cursor_options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    let is_cursor = cursor_options & pg_sys::CURSOR_OPT_FAST_PLAN as c_int != 0;
    // A value that an error leaves behind is only compared, and the next call replaces it.
    let outer_query = CURSOR_QUERY.replace(if is_cursor { query } else { ptr::null_mut() });
    let had_costly_relation = HAS_COSTLY_RELATION.replace(false);
    // SAFETY: The arguments are passed on unchanged.
    let statement = unsafe {
        match get_previous_hooks().planner {
            Some(hook) => hook(query, query_text, cursor_options, parameters),
            None => unguarded::standard_planner(query, query_text, cursor_options, parameters),
        }
    };
    CURSOR_QUERY.set(outer_query);
    HAS_COSTLY_RELATION.set(had_costly_relation);
    statement
}

unsafe extern "C-unwind" fn add_base_paths(
    root: *mut PlannerInfo,
    rel: *mut RelOptInfo,
    range_index: pg_sys::Index,
    entry: *mut RangeTblEntry,
) {
    // SAFETY: The arguments are planner structures.
    unsafe {
        if let Some(hook) = get_previous_hooks().set_rel_pathlist {
            hook(root, rel, range_index, entry);
        }
        if is_columnar_enabled() {
            run_guarded(|| observe_base_relation(Pointer::new(root), Pointer::new(rel)));
        }
    }
}

fn observe_base_relation(root: Root, rel: Rel) {
    let is_costly = path::get_cheapest_path(rel).is_some_and(|path| path::is_worthwhile(&path));
    if is_costly || is_columnar_required() {
        HAS_COSTLY_RELATION.set(true);
        table::add_table_path(root, rel);
    }
}

unsafe extern "C-unwind" fn observe_join(
    root: *mut PlannerInfo,
    rel: *mut RelOptInfo,
    outer_rel: *mut RelOptInfo,
    inner_rel: *mut RelOptInfo,
    join_type: JoinType::Type,
    extra: *mut JoinPathExtraData,
) {
    // SAFETY: The arguments are planner structures, and `restrictlist` holds `RestrictInfo` nodes.
    unsafe {
        if let Some(hook) = get_previous_hooks().set_join_pathlist {
            hook(root, rel, outer_rel, inner_rel, join_type, extra);
        }
        // A subquery is planned before the tables of the enclosing level, which can be costly.
        if let Some(kind) = JoinInputs::convert_join_type(join_type)
            && (HAS_COSTLY_RELATION.get() || (*root).query_level > 1)
            && (*rel).reloptkind == pg_sys::RelOptKind::RELOPT_JOINREL
            && is_columnar_enabled()
        {
            run_guarded(|| {
                let inputs = JoinInputs {
                    outer_rel: Pointer::new(outer_rel),
                    inner_rel: Pointer::new(inner_rel),
                    kind,
                    restrict_list: (*extra).restrictlist,
                };
                state::update_state(Pointer::new(rel), |state| state.join_inputs.push(inputs));
            });
        }
    }
}

unsafe extern "C-unwind" fn search_joins(
    root: *mut PlannerInfo,
    level_count: c_int,
    initial_rels: *mut List,
) -> *mut RelOptInfo {
    // SAFETY: The arguments are those of the hook.
    unsafe {
        if let Some(hook) = get_previous_hooks().join_search {
            hook(root, level_count, initial_rels)
        } else if pg_sys::enable_geqo && level_count >= pg_sys::geqo_threshold {
            let rel = unguarded::geqo(root, level_count, initial_rels);
            if HAS_COSTLY_RELATION.get() {
                run_guarded(|| join::add_join_path(Pointer::new(root), Pointer::new(rel)));
            }
            rel
        } else if HAS_COSTLY_RELATION.get() {
            run_guarded(|| join::search_joins(Pointer::new(root), initial_rels))
        } else {
            unguarded::standard_join_search(root, level_count, initial_rels)
        }
    }
}

unsafe extern "C-unwind" fn add_upper_paths(
    root: *mut PlannerInfo,
    stage: UpperRelationKind::Type,
    input_rel: *mut RelOptInfo,
    rel: *mut RelOptInfo,
    extra: *mut c_void,
) {
    // SAFETY: The arguments are planner structures, and `stage` determines the type of `extra`.
    unsafe {
        if let Some(hook) = get_previous_hooks().create_upper_paths {
            hook(root, stage, input_rel, rel, extra);
        }
        let (true, Some(input_rel)) = (is_columnar_enabled(), Pointer::from_nullable(input_rel))
        else {
            return;
        };
        let (root, rel) = (Pointer::new(root), Pointer::new(rel));
        run_guarded(|| match stage {
            UpperRelationKind::UPPERREL_GROUP_AGG => {
                let having = (*extra.cast::<pg_sys::GroupPathExtraData>()).havingQual;
                grouping::add_grouping_path(
                    root,
                    input_rel,
                    rel,
                    Some(read_expressions(having.cast())),
                );
            }
            UpperRelationKind::UPPERREL_DISTINCT if !is_scan_or_join(input_rel) => {
                let reason =
                    Unsupported::new("an input that is aggregated or has window functions");
                state::add_note(input_rel, "DISTINCT", &reason);
            }
            UpperRelationKind::UPPERREL_DISTINCT if (*root.parse).hasDistinctOn => {
                distinct_on::add_distinct_on_path(root, input_rel, rel);
            }
            UpperRelationKind::UPPERREL_DISTINCT => {
                grouping::add_grouping_path(root, input_rel, rel, None)
            }
            UpperRelationKind::UPPERREL_ORDERED => top_n::add_ordered_paths(root, input_rel, rel),
            UpperRelationKind::UPPERREL_FINAL => top_n::add_final_path(root, input_rel, rel),
            _ => {}
        });
    }
}

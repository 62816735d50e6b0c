//! The planner hooks, which offer a ColumnarScan for each table, join, aggregation and top-N.
//!
//! The hooks follow the rules of [`crate::unguarded`].

mod cursor;
mod describe;
mod early_limit;
mod grouping;
mod harmless_queries;
mod init_plans;
mod join;
mod join_order;
mod local_plan;
mod modification;
mod partition_lookup;
mod path;
mod path_tree;
mod projection;
mod replan;
mod scoped_value;
mod sort;
mod state;
mod table;
mod table_cost;
mod top_n;
mod volatility;
mod window;

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use lakeshared_config::{ClusterConfig, Role};
use pgrx::pg_sys::{
    self, JoinPathExtraData, JoinType, List, PlannerInfo, RangeTblEntry, RelOptInfo,
    UpperRelationKind,
};

use self::cursor::is_updatable_cursor;
use self::describe::JoinInputs;
pub use self::local_plan::LocalOrigin;
use self::replan::PlanKind;
pub use self::replan::{find_attached_query, find_attached_settings_hash, plan_on_scan_nodes};
use self::scoped_value::run_with_value;
use crate::executor::{get_invalidation_count, record_planning_invalidations};
use crate::nodes::{Expr, Pointer, read_list};
use crate::settings::{ColumnarMode, MODE, READER_PAGE_MISS_COST_FACTOR, SCAN_NODE_PARALLELISM};
use crate::unguarded::{self, run_guarded};

type Root = Pointer<PlannerInfo>;
type Rel = Pointer<RelOptInfo>;

struct PreviousHooks {
    planner: pg_sys::planner_hook_type,
    set_join_pathlist: pg_sys::set_join_pathlist_hook_type,
    join_search: pg_sys::join_search_hook_type,
    create_upper_paths: pg_sys::create_upper_paths_hook_type,
}

static PREVIOUS_HOOKS: OnceLock<PreviousHooks> = OnceLock::new();

/// The result of [`list_path_hooks`] before any later library was loaded.
static OWN_PATH_HOOKS: OnceLock<[Option<usize>; 4]> = OnceLock::new();

unsafe extern "C" {
    static mut final_rel_pathlist_hook: pg_sys::set_rel_pathlist_hook_type;
}

static CLUSTER: OnceLock<&ClusterConfig> = OnceLock::new();

thread_local! {
    /// The query that is being planned for a cursor, if any.
    static CURSOR_QUERY: Cell<*mut pg_sys::Query> = const { Cell::new(ptr::null_mut()) };
    /// Whether the statement has a base relation that is worth a columnar path.
    static HAS_COSTLY_RELATION: Cell<bool> = const { Cell::new(false) };
}

pub fn install_planner_hooks(cluster: &'static ClusterConfig) {
    CLUSTER.get_or_init(|| cluster);
    // SAFETY: The postmaster has one thread.
    PREVIOUS_HOOKS.get_or_init(|| unsafe {
        final_rel_pathlist_hook = Some(add_base_paths);
        PreviousHooks {
            planner: (&raw mut pg_sys::planner_hook).replace(Some(plan_query)),
            set_join_pathlist: (&raw mut pg_sys::set_join_pathlist_hook)
                .replace(Some(observe_join)),
            join_search: (&raw mut pg_sys::join_search_hook).replace(Some(search_joins)),
            create_upper_paths: (&raw mut pg_sys::create_upper_paths_hook)
                .replace(Some(add_upper_paths)),
        }
    });
    OWN_PATH_HOOKS.get_or_init(list_path_hooks);
}

/// Returns the addresses of the hooks that `standard_planner` calls for paths.
fn list_path_hooks() -> [Option<usize>; 4] {
    // SAFETY: Only the backend's thread changes hooks.
    unsafe {
        [
            pg_sys::set_rel_pathlist_hook.map(|hook| hook as usize),
            pg_sys::set_join_pathlist_hook.map(|hook| hook as usize),
            pg_sys::join_search_hook.map(|hook| hook as usize),
            pg_sys::create_upper_paths_hook.map(|hook| hook as usize),
        ]
    }
}

/// Returns whether another library takes part in the choice of paths.
fn has_other_path_hooks() -> bool {
    OWN_PATH_HOOKS.get() != Some(&list_path_hooks())
}

fn get_previous_hooks() -> &'static PreviousHooks {
    PREVIOUS_HOOKS.get().expect("the hooks are installed")
}

/// Returns the number of cores that work on one query.
fn estimate_scan_parallelism() -> f64 {
    let placement = CLUSTER
        .get()
        .expect("the hooks are installed")
        .get_placement();
    placement.list_serving_nodes(Role::Scan).len().max(1) as f64 * SCAN_NODE_PARALLELISM.get()
}

fn is_reader() -> bool {
    // SAFETY: The function reads shared state.
    unsafe { pg_sys::RecoveryInProgress() }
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

/// Returns the tables, subqueries and functions of `root`, and their partitions and branches.
fn list_base_relations(root: Root) -> Vec<Rel> {
    let level = root.read();
    // SAFETY: The array has the given size, and each element is null or a relation.
    let get_relation =
        |index| unsafe { Pointer::from_nullable(*level.simple_rel_array.add(index)) };
    (0..level.simple_rel_array_size as usize)
        .filter_map(get_relation)
        .collect()
}

/// Returns `root` and the query levels that contain it, from the inside out.
fn list_enclosing_levels(root: Root) -> impl Iterator<Item = Root> {
    // SAFETY: The field is null or a query level.
    let get_parent = |level: &Root| unsafe { Pointer::from_nullable(level.read().parent_root) };
    std::iter::successors(Some(root), get_parent)
}

/// Returns the query of `root`, and the select lists that the planner has moved out of it by
/// flattening a `UNION ALL`.
fn list_level_nodes(root: Root) -> Vec<Expr> {
    // SAFETY: `parse` is the query, and the list holds `AppendRelInfo` nodes with null or a list.
    unsafe {
        let links = read_list::<pg_sys::AppendRelInfo>(root.read().append_rel_list).into_iter();
        // The columns of a partition are plain variables.
        let select_lists = links
            .map(Pointer::read)
            .filter(|link| {
                link.parent_reloid == pg_sys::InvalidOid && !link.translated_vars.is_null()
            })
            .map(|link| Expr::new(link.translated_vars));
        select_lists.chain([Expr::new(root.read().parse)]).collect()
    }
}

fn is_scan_or_join(rel: Rel) -> bool {
    rel.read().reloptkind != pg_sys::RelOptKind::RELOPT_UPPER_REL
}

unsafe extern "C-unwind" fn plan_query(
    query: *mut pg_sys::Query,
    query_text: *const c_char,
    cursor_options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    // SAFETY: The arguments are those of the hook. The planner changes `query`, so it is copied first.
    unsafe {
        let copy = replan::may_need_second_plan(Pointer::new(query), cursor_options)
            .then(|| run_guarded(|| pg_sys::copyObjectImpl(query.cast())));
        let kind = copy.map_or(PlanKind::Only, |copy| PlanKind::First {
            query: copy.cast(),
        });
        let invalidation_count = get_invalidation_count();
        let (statement, needs_query) = replan::run_planning(kind, || {
            let statement = run_planner(query, query_text, cursor_options, parameters);
            let statement =
                replan::choose_first_plan(statement, query_text, cursor_options, parameters);
            (statement, replan::may_be_slow(Pointer::new(statement)))
        });
        crate::explain::record_statement(query, statement);
        if let (true, Some(copy)) = (needs_query, copy) {
            run_guarded(|| {
                record_planning_invalidations(Pointer::new(statement), invalidation_count);
                replan::attach_query(Pointer::new(statement), Pointer::new(copy.cast()))
            });
        }
        statement
    }
}

/// # Safety
/// The arguments must be valid for the planner hook.
unsafe fn run_planner(
    query: *mut pg_sys::Query,
    query_text: *const c_char,
    cursor_options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    let is_cursor = cursor_options & pg_sys::CURSOR_OPT_FAST_PLAN as c_int != 0;
    let cursor_query = if is_cursor { query } else { ptr::null_mut() };
    let hook = get_previous_hooks()
        .planner
        .unwrap_or(unguarded::standard_planner);
    // SAFETY: The arguments are passed on unchanged.
    let statement = unsafe {
        let plan = || hook(query, query_text, cursor_options, parameters);
        run_with_value(&CURSOR_QUERY, cursor_query, || {
            run_with_value(&HAS_COSTLY_RELATION, false, plan)
        })
    };
    if is_cursor && cursor_options & pg_sys::CURSOR_OPT_NO_SCROLL as c_int == 0 {
        // SAFETY: The planner has returned a finished statement.
        unsafe { run_guarded(|| cursor::restore_backward_scan(Pointer::new(statement))) };
    }
    statement
}

unsafe extern "C-unwind" fn add_base_paths(
    root: *mut PlannerInfo,
    rel: *mut RelOptInfo,
    _range_index: pg_sys::Index,
    _entry: *mut RangeTblEntry,
) {
    // SAFETY: The arguments are planner structures.
    unsafe {
        if is_columnar_enabled() {
            run_guarded(|| observe_base_relation(Pointer::new(root), Pointer::new(rel)));
        }
    }
}

fn observe_base_relation(root: Root, rel: Rel) {
    pgrx::check_for_interrupts!();
    replan::enter_level(root);
    replan::observe_relation(root, rel);
    // An analyst's lookups have no hot set, and one in each of many partitions is slower than a scan.
    if is_reader() && !partition_lookup::has_prefetched_lookup(rel) {
        table_cost::adjust_page_paths(root, rel, READER_PAGE_MISS_COST_FACTOR.get());
    }
    if crate::explain::is_explaining() {
        table::report_table(root, rel);
    }
    let is_costly = path::get_cheapest_path(rel).is_some_and(|path| path::is_worthwhile(&path));
    if is_costly || is_columnar_required() {
        HAS_COSTLY_RELATION.set(true);
        early_limit::keep_streaming_paths(root, rel);
        table::add_table_path(root, rel);
        grouping::add_group_filter_path(root, rel);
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
        replan::enter_level(Pointer::new(root));
        if let Some(hook) = get_previous_hooks().join_search {
            hook(root, level_count, initial_rels)
        } else if pg_sys::enable_geqo && level_count >= pg_sys::geqo_threshold {
            let rel = unguarded::geqo(root, level_count, initial_rels);
            if HAS_COSTLY_RELATION.get() {
                run_guarded(|| join::add_join_path(Pointer::new(root), Pointer::new(rel)));
            }
            rel
        } else if HAS_COSTLY_RELATION.get() {
            join::search_joins(Pointer::new(root), initial_rels)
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
    // SAFETY: The arguments are planner structures.
    unsafe {
        if let Some(hook) = get_previous_hooks().create_upper_paths {
            hook(root, stage, input_rel, rel, extra);
        }
        if stage == UpperRelationKind::UPPERREL_SETOP
            && HAS_COSTLY_RELATION.get()
            && (*rel).reloptkind == pg_sys::RelOptKind::RELOPT_UPPER_REL
        {
            run_guarded(|| window::add_set_operation_path(Pointer::new(root), Pointer::new(rel)));
        }
        let (true, Some(input_rel)) = (is_columnar_enabled(), Pointer::from_nullable(input_rel))
        else {
            return;
        };
        let (root, rel) = (Pointer::new(root), Pointer::new(rel));
        replan::enter_level(root);
        run_guarded(|| match stage {
            UpperRelationKind::UPPERREL_GROUP_AGG => {
                let having = describe::list_having_conditions(root);
                grouping::add_grouping_path(root, input_rel, rel, Some(having));
            }
            UpperRelationKind::UPPERREL_WINDOW => {
                window::add_window_path(root, input_rel, rel, false)
            }
            UpperRelationKind::UPPERREL_DISTINCT
                if !is_scan_or_join(input_rel) || (*root.read().parse).hasDistinctOn =>
            {
                window::add_window_path(root, input_rel, rel, true);
            }
            UpperRelationKind::UPPERREL_DISTINCT => {
                grouping::add_grouping_path(root, input_rel, rel, None)
            }
            UpperRelationKind::UPPERREL_ORDERED => top_n::add_ordered_paths(root, input_rel, rel),
            UpperRelationKind::UPPERREL_FINAL => {
                top_n::add_final_path(root, input_rel, rel);
                early_limit::prefer_streaming_path(root, input_rel, rel);
            }
            _ => {}
        });
    }
}

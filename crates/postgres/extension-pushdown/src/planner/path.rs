//! The columnar path, its cost, and its conversion to a plan node.

use std::ptr;
use std::rc::Rc;

use pgrx::pg_sys::{Cost, CustomPath, List, NodeTag, Path, PlannerInfo, RelOptInfo};
use pgrx::prelude::*;

use super::describe::{
    Description, check_numeric_headers, describe_relation, is_placeholder, replace_placeholders,
};
use super::harmless_queries::list_harmless_parameters;
use super::join_order::{estimate_scan_cost, optimize_level_fragment};
use super::local_plan::{copy_init_plan_list, create_local_plans, estimate_local_cost};
use super::modification::{is_modification, order_target_rows, resolve_row_identity};
use super::path_tree::{contains_custom_path, copy_path, has_selective_lookup};
use super::replan::{is_columnar_forced, is_row_plan_forced};
use super::state::{read_state, update_state};
use super::volatility::reject_volatile_functions;
use super::{
    Rel, Root, estimate_scan_parallelism, is_columnar_preferred, is_columnar_required,
    list_base_relations,
};
use crate::executor::{SCAN_METHODS, SCAN_NAME};
use crate::fragment::Fragment;
use crate::node_builders::build_expression_list;
use crate::nodes::{
    Expr, Pointer, SyncWrapper, build_list, insert_unique, read_expressions, read_integers,
    read_list,
};
use crate::settings::{MIN_TABLE_BLOCK_COUNT, STARTUP_COST};
use crate::source::{Input, Source};
use crate::translate::{Unsupported, check_fragment};

/// The cost of one nanosecond on a scan node, as a fraction of `cpu_operator_cost`.
const NANOSECOND_COST_FRACTION: f64 = 0.04;
/// The planner treats costs within this ratio as equal.
const COST_FUZZ_FACTOR: f64 = 1.01;

pub static PATH_METHODS: SyncWrapper<pg_sys::CustomPathMethods> =
    SyncWrapper(pg_sys::CustomPathMethods {
        CustomName: SCAN_NAME.as_ptr(),
        PlanCustomPath: Some(create_scan_plan),
        ReparameterizeCustomPathByChild: None,
    });

#[derive(Clone)]
pub struct ScanSpecification {
    pub fragment: Fragment,
    /// For each output of `fragment`, the expression of the query that it stands for.
    pub scan_columns: Vec<Expr>,
    /// The conditions that PostgreSQL evaluates on the rows that scan nodes return.
    pub residual_conditions: Vec<Expr>,
    /// The estimated CPU time on scan nodes, in nanoseconds.
    pub remote_cost: f64,
    pub transferred_row_count: f64,
    /// The cost of the pages from which the statement then reads the rows that it changes.
    pub page_cost: Cost,
}

impl ScanSpecification {
    /// Optimizes and checks `fragment`, which is expected to return `row_count` rows.
    pub fn new(
        root: Root,
        fragment: Fragment,
        scan_columns: Vec<Expr>,
        row_count: f64,
    ) -> Result<ScanSpecification, Unsupported> {
        let fragment = check_fragment(optimize_level_fragment(root, fragment))?;
        check_numeric_headers(root, &fragment)?;
        reject_volatile_functions(root, fragment.runtime_constants.iter().copied())?;
        Ok(ScanSpecification {
            remote_cost: estimate_scan_cost(&fragment, row_count),
            fragment,
            scan_columns,
            residual_conditions: Vec::new(),
            transferred_row_count: row_count,
            page_cost: 0.0,
        })
    }
}

/// Specifies a scan that returns the rows of the base relation or the join `rel`.
pub fn specify_relation(root: Root, rel: Rel) -> Result<ScanSpecification, Unsupported> {
    specify_description(root, rel, &*describe_relation(root, rel)?)
}

pub fn specify_description(
    root: Root,
    rel: Rel,
    description: &Description,
) -> Result<ScanSpecification, Unsupported> {
    let residuals = &description.residual_conditions;
    let residual_conditions: Vec<_> = residuals.iter().map(|residual| residual.clause).collect();
    // SAFETY: Every relation has a target, which lists expressions.
    let mut local_expressions = unsafe { read_expressions((*rel.read().reltarget).exprs) };
    local_expressions.extend(&residual_conditions);
    let columns = list_scan_columns(rel, &local_expressions);
    let operation = if rel.read().relid == 0 {
        "join filter"
    } else {
        "filter"
    };
    let outputs = list_scan_outputs(root, &description.source, &columns)?;
    let mut fragment = Fragment::new(description.source.clone(), outputs);
    for residual in residuals {
        insert_unique(
            &mut fragment.notes,
            format!("{operation}: {}", residual.reason),
        );
    }
    let mut specification = ScanSpecification::new(root, fragment, columns, rel.read().rows)?;
    // PostgreSQL's estimate lacks the residual rows, and is too low for composite join keys.
    specification.transferred_row_count =
        specification.fragment.source.row_count.max(rel.read().rows);
    specification.residual_conditions = residual_conditions;
    specification.fragment.is_modification_input = is_modification(root);
    specification.page_cost = order_target_rows(
        root,
        &mut specification.fragment,
        specification.transferred_row_count,
    );
    Ok(specification)
}

/// Returns whether a columnar path may replace `row_path`. This is all that a point query pays for.
pub fn is_worthwhile(row_path: &Pointer<Path>) -> bool {
    // SAFETY: Only this thread sets the variable.
    let is_enabled = unsafe { pg_sys::enable_seqscan } && !is_row_plan_forced();
    is_columnar_required()
        || is_columnar_forced()
        || (is_enabled
            && (is_columnar_preferred() || row_path.read().total_cost >= STARTUP_COST.get()))
}

fn has_large_table(fragment: &Fragment) -> bool {
    let min_block_count = MIN_TABLE_BLOCK_COUNT.get() as u64;
    (fragment.source.list_tables().iter()).any(|table| table.block_count >= min_block_count)
}

/// A local input is computed whole. Returns whether one can fail for a row that `row_path` skips.
fn may_fail_for_skipped_row(fragment: &Fragment, row_path: Pointer<Path>) -> bool {
    (fragment.source.list_local_inputs().into_iter())
        .filter_map(|input| input.origin.as_ref().filter(|_| input.needs_guard))
        .any(|origin| has_selective_lookup(row_path, origin.rel))
}

pub fn list_paths(paths: *mut List) -> Vec<Pointer<Path>> {
    // SAFETY: The callers pass path lists of relations.
    unsafe { read_list(paths) }
}

pub fn filter_paths(paths: *mut List, is_kept: impl FnMut(&Pointer<Path>) -> bool) -> *mut List {
    build_list(
        list_paths(paths)
            .into_iter()
            .filter(is_kept)
            .map(Pointer::as_ptr),
    )
}

/// Returns the unparameterized path with the lowest total cost, by which path lists are sorted.
pub fn get_cheapest_path(rel: Rel) -> Option<Pointer<Path>> {
    list_paths(rel.read().pathlist)
        .into_iter()
        .find(|path| path.read().param_info.is_null())
}

/// Returns a custom path with the relation, target, row count and costs of `model`.
pub fn build_custom_path(
    model: Pointer<Path>,
    methods: &'static pg_sys::CustomPathMethods,
) -> CustomPath {
    CustomPath {
        path: Path {
            type_: NodeTag::T_CustomPath,
            pathtype: NodeTag::T_CustomScan,
            // A parallel worker cannot tell which tables the leader has written to.
            parallel_safe: false,
            parallel_aware: false,
            parallel_workers: 0,
            pathkeys: ptr::null_mut(),
            ..model.read()
        },
        methods,
        ..CustomPath::default()
    }
}

pub fn allocate_custom_path(path: CustomPath) -> Pointer<Path> {
    // SAFETY: A custom path starts with a path.
    unsafe { Pointer::new(Pointer::allocate(path).as_ptr().cast()) }
}

/// Offers a ColumnarScan for `rel` that falls back to `row_path`.
pub fn add_columnar_path(rel: Rel, row_path: Pointer<Path>, specification: ScanSpecification) {
    if let Some(path) = build_columnar_path(rel, row_path, row_path.read().rows, specification) {
        offer_path(rel, path, get_cheapest_path(rel).unwrap_or(row_path));
    }
}

/// Returns a ColumnarScan for `rel` that is expected to return `row_count` rows, unless its tables
/// are too small, it could raise an error that `row_path` avoids, or it would not be used.
pub fn build_columnar_path(
    rel: Rel,
    row_path: Pointer<Path>,
    row_count: f64,
    specification: ScanSpecification,
) -> Option<Pointer<Path>> {
    let fragment = &specification.fragment;
    // A first plan over small tables is slow only if it reads them many times.
    let replaces_loop = is_columnar_forced() && fragment.count_relations() > 1;
    if fragment.source.list_tables().is_empty()
        || !(is_columnar_preferred() || has_large_table(fragment) || replaces_loop)
        || (!is_columnar_required()
            && !is_columnar_forced()
            && may_fail_for_skipped_row(fragment, row_path))
    {
        return None;
    }
    let (row_path, _) = copy_path(row_path)?;
    let mut custom_path = build_custom_path(row_path, &PATH_METHODS.0);
    custom_path.custom_paths = build_list([row_path.as_ptr()]);
    let path = &mut custom_path.path;
    (path.parent, path.rows) = (rel.as_ptr(), row_count);
    (path.startup_cost, path.total_cost) = estimate_costs(&specification, path);
    if is_columnar_preferred()
        && (contains_custom_path(row_path) || row_path.read().pathtype == NodeTag::T_SeqScan)
    {
        // The planner then uses it wherever it would have used the row path.
        path.total_cost = path.total_cost.min(row_path.read().total_cost);
        path.startup_cost = path.startup_cost.min(row_path.read().startup_cost);
    }
    let index = update_state(rel, |state| {
        state.specifications.push(Rc::new(specification));
        state.specifications.len() - 1
    });
    // SAFETY: The function starts a new list.
    custom_path.custom_private = unsafe { pg_sys::lappend_int(ptr::null_mut(), index as i32) };
    Some(allocate_custom_path(custom_path))
}

/// Adds `path` to `rel`, whose cheapest path so far is `cheapest_path`.
pub fn offer_path(rel: Rel, path: Pointer<Path>, cheapest_path: Pointer<Path>) {
    if is_columnar_forced() {
        // SAFETY: `rel` is a planner structure.
        unsafe {
            (*rel.as_ptr()).pathlist = ptr::null_mut();
            (*rel.as_ptr()).partial_pathlist = ptr::null_mut();
        }
    }
    // When few rows are expected, the start-up cost hides the difference between a smaller and a
    // larger fragment. The larger one suffers less from an underestimate, so it wins ties.
    if contains_custom_path(cheapest_path)
        && path.read().total_cost <= cheapest_path.read().total_cost * COST_FUZZ_FACTOR
    {
        let is_kept = |path: &Pointer<Path>| {
            !path.read().param_info.is_null() || !contains_custom_path(*path)
        };
        // SAFETY: `rel` is a planner structure.
        unsafe { (*rel.as_ptr()).pathlist = filter_paths(rel.read().pathlist, is_kept) };
    }
    // SAFETY: The path belongs to `rel`.
    unsafe { pg_sys::add_path(rel.as_ptr(), path.as_ptr()) };
}

pub fn estimate_expression_cost(expressions: &[Expr]) -> pg_sys::QualCost {
    let mut cost = pg_sys::QualCost::default();
    // SAFETY: The list holds expressions, and a null root is allowed.
    unsafe {
        pg_sys::cost_qual_eval(
            &mut cost,
            build_expression_list(expressions),
            ptr::null_mut(),
        )
    };
    cost
}

/// Returns the start-up cost and the total cost.
fn estimate_costs(specification: &ScanSpecification, path: &Path) -> (Cost, Cost) {
    // SAFETY: Only this thread sets the variables, and every path has a target.
    let (operator_cost, tuple_cost, mut local_expressions) = unsafe {
        (
            pg_sys::cpu_operator_cost,
            pg_sys::cpu_tuple_cost,
            read_expressions((*path.pathtarget).exprs),
        )
    };
    local_expressions.retain(|node| !specification.scan_columns.contains(node));
    let target_cost = estimate_expression_cost(&local_expressions);
    let residual_cost = estimate_expression_cost(&specification.residual_conditions);
    let remote_cost = specification.remote_cost * operator_cost * NANOSECOND_COST_FRACTION
        / estimate_scan_parallelism();
    let fragment = &specification.fragment;
    let row_cost =
        tuple_cost + fragment.outputs.len() as f64 * operator_cost + residual_cost.per_tuple;
    let startup_cost = STARTUP_COST.get()
        + estimate_local_cost(&fragment.source)
        + residual_cost.startup
        + target_cost.startup;
    let total_cost = startup_cost
        + remote_cost
        + specification.page_cost
        + row_cost * specification.transferred_row_count
        + target_cost.per_tuple * path.rows;
    let is_streaming = matches!(fragment.source.input, Input::Table(_))
        && fragment.grouping.is_none()
        && fragment.windows.is_empty()
        && fragment.sort_clauses.is_empty()
        && fragment.top_n.is_none();
    (
        startup_cost + if is_streaming { 0.0 } else { remote_cost },
        total_cost,
    )
}

fn copy_expression_list(expressions: &[Expr]) -> *mut List {
    build_list(
        expressions
            .iter()
            .map(|node| node.copy_tree().as_ptr::<pg_sys::Node>()),
    )
}

/// Returns the columns of `rel` that PostgreSQL needs to compute `expressions`.
pub fn list_scan_columns(rel: Rel, expressions: &[Expr]) -> Vec<Expr> {
    // In a join, an outer join may have replaced a placeholder's value with NULL.
    let is_column = |node: Expr| {
        node.get_tag() == NodeTag::T_Var || (rel.read().relid == 0 && is_placeholder(node))
    };
    let mut columns = Vec::new();
    for column in expressions.iter().flat_map(|node| node.find_all(is_column)) {
        insert_unique(&mut columns, column);
    }
    columns
}

/// Returns the expressions over `source` that compute the result of [`list_scan_columns`].
pub fn list_scan_outputs(
    root: Root,
    source: &Source,
    columns: &[Expr],
) -> Result<Vec<Expr>, Unsupported> {
    (columns.iter())
        .map(|&column| replace_placeholders(root, &[source], resolve_row_identity(root, column)))
        .collect()
}

fn build_scan_target_list(root: Root, columns: &[Expr]) -> *mut List {
    // SAFETY: The entry takes over a copy of an expression.
    build_list(columns.iter().zip(1..).map(|(&column, number)| unsafe {
        let copy = column.copy_tree();
        // EXPLAIN names a row identity by these fields.
        if let Some(var) = resolve_row_identity(root, column).downcast::<pg_sys::Var>()
            && let copy = &mut *copy.as_ptr::<pg_sys::Var>()
            && copy.varno == pg_sys::ROWID_VAR
        {
            (copy.varnosyn, copy.varattnosyn) = (var.varno as pg_sys::Index, var.varattno);
        }
        pg_sys::makeTargetEntry(copy.as_ptr(), number, ptr::null_mut(), false)
    }))
}

/// Returns `rel` and the relations that contain it as a partition, a branch or a subquery.
fn list_enclosing_relations(root: Root, rel: Rel) -> Vec<Rel> {
    // SAFETY: The fields are null or planner structures, and the array has the given size.
    unsafe {
        let mut rels = vec![rel];
        rels.extend(Pointer::from_nullable(rel.read().top_parent));
        if let Some(parent_root) = Pointer::from_nullable(root.read().parent_root) {
            let subquery_rel = list_base_relations(parent_root)
                .into_iter()
                .find(|other| other.read().subroot == root.as_ptr());
            rels.extend(
                subquery_rel
                    .iter()
                    .flat_map(|&rel| list_enclosing_relations(parent_root, rel)),
            );
        }
        rels
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn create_scan_plan(
    root: *mut PlannerInfo,
    rel: *mut RelOptInfo,
    path: *mut CustomPath,
    target_list: *mut List,
    _clauses: *mut List,
    row_plans: *mut List,
) -> *mut pg_sys::Plan {
    // SAFETY: The arguments are planner structures, and `build_columnar_path` made the path.
    let (root, rel, index) = unsafe {
        (
            Pointer::new(root),
            Pointer::new(rel),
            read_integers((*path).custom_private)[0],
        )
    };
    let specification = read_state(rel, |state| state.specifications[index as usize].clone());
    let specification = specification.expect("a columnar path has a specification");
    let mut fragment = specification.fragment.clone();
    fragment.tuple_fraction = root.read().tuple_fraction;
    fragment.is_in_cursor = !super::CURSOR_QUERY.get().is_null();
    copy_init_plan_list(root);
    super::init_plans::adopt_init_plans(root, &fragment);
    fragment.harmless_parameter_ids = list_harmless_parameters(root, &fragment.runtime_constants);
    create_local_plans(root, &fragment.source);
    super::init_plans::lift_min_max_init_plans(root);
    for rel in list_enclosing_relations(root, rel) {
        for note in read_state(rel, |state| state.notes.clone()).unwrap_or_default() {
            insert_unique(&mut fragment.notes, note);
        }
    }

    // Without the projection flag, the planner leaves `target_list` equal to the row plan's. With
    // `scanrelid` 0, WHERE CURRENT OF reads no tuple address from the scan slot.
    let mut scan = pg_sys::CustomScan {
        custom_plans: row_plans,
        custom_exprs: copy_expression_list(&fragment.runtime_constants),
        custom_private: fragment.encode(),
        custom_scan_tlist: build_scan_target_list(root, &specification.scan_columns),
        methods: &SCAN_METHODS.0,
        ..pg_sys::CustomScan::default()
    };
    scan.scan.plan.type_ = NodeTag::T_CustomScan;
    scan.scan.plan.targetlist = target_list;
    scan.scan.plan.qual = copy_expression_list(&specification.residual_conditions);
    Pointer::allocate(scan).as_ptr().cast()
}

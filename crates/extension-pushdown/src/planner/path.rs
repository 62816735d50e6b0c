//! The columnar path, its cost, and its conversion to a plan node.

use std::ptr;
use std::rc::Rc;

use pgrx::pg_sys::{Cost, CustomPath, List, NodeTag, Path, PlannerInfo, RelOptInfo};
use pgrx::prelude::*;

use super::candidate::{Candidate, read_state, update_state};
use super::path_tree::{contains_custom_path, copy_path};
use super::{Rel, is_columnar_preferred};
use crate::executor::{SCAN_METHODS, SCAN_NAME};
use crate::fragment::Fragment;
use crate::nodes::{Expr, Pointer, SyncWrapper, build_list, read_list};
use crate::settings::STARTUP_COST;
use crate::translate::Unsupported;

/// The cost of one vectorized operation on one row, as a fraction of `cpu_operator_cost`.
const VECTORIZED_COST_FRACTION: f64 = 0.1;
/// The planner treats costs within this ratio as equal.
const COST_FUZZ_FACTOR: f64 = 1.01;

static PATH_METHODS: SyncWrapper<pg_sys::CustomPathMethods> =
    SyncWrapper(pg_sys::CustomPathMethods {
        CustomName: SCAN_NAME.as_ptr(),
        PlanCustomPath: Some(create_scan_plan),
        ReparameterizeCustomPathByChild: None,
    });

pub struct ScanSpecification {
    pub fragment: Fragment,
    /// The conditions that PostgreSQL evaluates on the rows that scan nodes return.
    pub residual_conditions: Vec<Expr>,
    /// The cost on the scan nodes, without start-up and transfer.
    pub remote_cost: Cost,
    pub transferred_row_count: f64,
}

impl ScanSpecification {
    /// Returns the scan of a table or a join as an input of a larger fragment.
    pub fn to_candidate(&self) -> Result<Rc<Candidate>, Unsupported> {
        if !self.residual_conditions.is_empty() {
            return Err(Unsupported::new("an input that PostgreSQL filters"));
        }
        Ok(Rc::new(Candidate {
            source: self.fragment.source.clone(),
            cost: self.remote_cost,
        }))
    }
}

/// Returns the cost of `operation_count` vectorized operations on each of `row_count` rows.
pub fn estimate_vectorized_cost(row_count: f64, operation_count: usize) -> Cost {
    // SAFETY: Only this thread sets the variable.
    let operator_cost = unsafe { pg_sys::cpu_operator_cost };
    row_count * operation_count as f64 * operator_cost * VECTORIZED_COST_FRACTION
}

/// Returns the cost of sending `row_count` rows to another process and decoding them there.
pub fn estimate_transfer_cost(row_count: f64, column_count: usize) -> Cost {
    // SAFETY: Only this thread sets the variables.
    row_count * unsafe { pg_sys::cpu_tuple_cost + column_count as f64 * pg_sys::cpu_operator_cost }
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
    list_paths(rel.pathlist)
        .into_iter()
        .find(|path| path.param_info.is_null())
}

/// Returns a custom path with the relation, target, row count and costs of `model`.
pub fn build_custom_path(
    model: &Path,
    methods: &'static pg_sys::CustomPathMethods,
) -> Pointer<CustomPath> {
    Pointer::allocate(CustomPath {
        path: Path {
            type_: NodeTag::T_CustomPath,
            pathtype: NodeTag::T_CustomScan,
            // A parallel worker cannot tell which tables the leader has written to.
            parallel_safe: false,
            parallel_aware: false,
            parallel_workers: 0,
            pathkeys: ptr::null_mut(),
            ..*model
        },
        methods,
        ..CustomPath::default()
    })
}

/// Offers a ColumnarScan for `rel` that falls back to `row_path`.
pub fn add_columnar_path(rel: Rel, row_path: Pointer<Path>, specification: ScanSpecification) {
    if let Some(path) = build_columnar_path(rel, row_path, row_path.rows, specification) {
        offer_path(rel, path, row_path);
    }
}

/// Returns a ColumnarScan for `rel` that is expected to return `row_count` rows.
pub fn build_columnar_path(
    rel: Rel,
    row_path: Pointer<Path>,
    row_count: f64,
    specification: ScanSpecification,
) -> Option<Pointer<Path>> {
    let (row_path, _) = copy_path(row_path)?;
    let mut custom_path = build_custom_path(&row_path, &PATH_METHODS.0);
    custom_path.custom_paths = build_list([row_path.as_ptr()]);
    let path = &mut custom_path.path;
    (path.parent, path.rows) = (rel.as_ptr(), row_count);
    (path.startup_cost, path.total_cost) = estimate_costs(&specification, path);
    if is_columnar_preferred()
        && (contains_custom_path(row_path) || row_path.pathtype == NodeTag::T_SeqScan)
    {
        // The planner then uses it wherever it would have used the row path.
        path.total_cost = path.total_cost.min(row_path.total_cost);
        path.startup_cost = path.startup_cost.min(row_path.startup_cost);
    }
    let specification = Some(Rc::new(specification));
    update_state(rel, |state| state.specification = specification);
    // SAFETY: A custom path starts with a path.
    Some(unsafe { Pointer::new(custom_path.as_ptr().cast()) })
}

/// Adds `path` to `rel`, whose cheapest path so far is `cheapest_path`.
pub fn offer_path(mut rel: Rel, path: Pointer<Path>, cheapest_path: Pointer<Path>) {
    // When few rows are expected, the start-up cost hides the difference between a smaller and a
    // larger fragment. The larger one suffers less from an underestimate, so it wins ties.
    if contains_custom_path(cheapest_path)
        && path.total_cost <= cheapest_path.total_cost * COST_FUZZ_FACTOR
    {
        let is_kept =
            |path: &Pointer<Path>| !path.param_info.is_null() || !contains_custom_path(*path);
        rel.pathlist = filter_paths(rel.pathlist, is_kept);
    }
    // SAFETY: The path belongs to `rel`.
    unsafe { pg_sys::add_path(rel.as_ptr(), path.as_ptr()) };
}

/// Returns the start-up cost and the total cost.
fn estimate_costs(specification: &ScanSpecification, row_path: &Path) -> (Cost, Cost) {
    let conditions = build_expression_list(&specification.residual_conditions);
    let mut residual_cost = pg_sys::QualCost::default();
    // SAFETY: The list holds expressions, a null root is allowed, and every path has a target.
    let target_cost = unsafe {
        pg_sys::cost_qual_eval(&mut residual_cost, conditions, ptr::null_mut());
        (*row_path.pathtarget).cost
    };
    let row_count = specification.transferred_row_count;
    let mut startup_cost = STARTUP_COST.get() + residual_cost.startup + target_cost.startup;
    let total_cost = startup_cost
        + specification.remote_cost
        + estimate_transfer_cost(row_count, specification.fragment.outputs.len())
        + residual_cost.per_tuple * row_count
        + target_cost.per_tuple * row_path.rows;
    if specification.fragment.is_grouped || specification.fragment.top_n.is_some() {
        startup_cost += specification.remote_cost;
    }
    (startup_cost, total_cost)
}

fn build_expression_list(expressions: &[Expr]) -> *mut List {
    build_list(
        expressions
            .iter()
            .map(|node| node.copy_tree().as_ptr::<pg_sys::Node>()),
    )
}

/// Returns the columns of the scan tuple that a non-aggregating scan needs for `expressions`.
pub fn list_scan_columns(expressions: &[Expr], is_join: bool) -> Result<Vec<Expr>, Unsupported> {
    let mut columns = Vec::new();
    for expression in expressions {
        // In a join, an outer join may have replaced the placeholder's value with NULL.
        if is_join && expression.contains(|node| node.get_tag() == NodeTag::T_PlaceHolderVar) {
            return Err(Unsupported::new(
                "a subquery's expression below an outer join",
            ));
        }
        expression.walk(|node| {
            if node.get_tag() == NodeTag::T_Var {
                crate::nodes::insert_unique(&mut columns, node);
            }
            true
        });
    }
    Ok(columns)
}

/// The list ends with a `tableoid` column that is always NULL. The planner renumbers it with the
/// rest of the plan, which tells EXPLAIN how to renumber the fragment's expressions.
fn build_scan_target_list(fragment: &Fragment) -> *mut List {
    let range_index = fragment.source.list_tables()[0].range_index;
    let attribute_number = pg_sys::TableOidAttributeNumber as pg_sys::AttrNumber;
    // SAFETY: The arguments describe the `tableoid` column, and the entries hold expressions.
    unsafe {
        let no_collation = pg_sys::InvalidOid;
        let marker = pg_sys::makeVar(
            range_index,
            attribute_number,
            pg_sys::OIDOID,
            -1,
            no_collation,
            0,
        );
        let columns = fragment
            .outputs
            .iter()
            .map(|node| node.copy_tree().as_ptr());
        build_list(
            columns
                .chain([marker.cast()])
                .zip(1..)
                .map(|(column, number)| {
                    pg_sys::makeTargetEntry(column, number, ptr::null_mut(), false)
                }),
        )
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn create_scan_plan(
    _root: *mut PlannerInfo,
    rel: *mut RelOptInfo,
    _path: *mut CustomPath,
    target_list: *mut List,
    _clauses: *mut List,
    row_plans: *mut List,
) -> *mut pg_sys::Plan {
    // SAFETY: The argument and its `top_parent` are planner structures.
    let (rel, parent_rel) =
        unsafe { (Pointer::new(rel), Pointer::from_nullable((*rel).top_parent)) };
    let specification = read_state(rel, |state| state.specification.clone()).flatten();
    let specification = specification.expect("a columnar path has a specification");
    let mut fragment = specification.fragment.clone();
    for rel in [Some(rel), parent_rel].into_iter().flatten() {
        fragment
            .notes
            .extend(read_state(rel, |state| state.notes.clone()).unwrap_or_default());
    }

    // Without the projection flag, the planner leaves `target_list` equal to the row plan's. With
    // `scanrelid` 0, WHERE CURRENT OF reports an error instead of reading a tuple address.
    let mut scan = Pointer::allocate(pg_sys::CustomScan {
        custom_plans: row_plans,
        custom_exprs: build_expression_list(&fragment.runtime_constants),
        custom_private: fragment.encode(),
        custom_scan_tlist: build_scan_target_list(&fragment),
        methods: &SCAN_METHODS.0,
        ..pg_sys::CustomScan::default()
    });
    scan.scan.plan.type_ = NodeTag::T_CustomScan;
    scan.scan.plan.targetlist = target_list;
    scan.scan.plan.qual = build_expression_list(&specification.residual_conditions);
    scan.as_ptr().cast()
}

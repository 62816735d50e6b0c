//! Columnar paths for the last steps of a query: `ORDER BY ... LIMIT` and the select list.
//!
//! Scan nodes select the rows that the limit and the offset cover. PostgreSQL still sorts and limits
//! them, so a row path, or an execution that does not push the limit down, needs nothing else.

use pgrx::pg_sys::{self, Path};

use super::describe::{check_input_order, describe_top_n};
use super::path::{
    ScanSpecification, build_columnar_path, get_cheapest_path, is_worthwhile, offer_path,
    specify_relation,
};
use super::projection::specify_select_list;
use super::state::{add_note, read_state};
use super::volatility::has_volatile_subquery;
use super::{Rel, Root, is_scan_or_join, is_updatable_cursor};
use crate::fragment::Fragment;
use crate::nodes::{Expr, Pointer};
use crate::translate::{Unsupported, check_fragment};

/// The estimate for a limit or an offset that is a parameter.
const DEFAULT_LIMIT: f64 = 1000.0;

/// Adds a path for a query without `ORDER BY` and `LIMIT`.
pub fn add_final_path(root: Root, input_rel: Rel, rel: Rel) {
    // SAFETY: `parse` is the query.
    let has_limit = unsafe {
        !(*root.read().parse).limitCount.is_null() || !(*root.read().parse).limitOffset.is_null()
    };
    if !has_limit
        && let Some((row_path, specification)) = specify_select_list(root, input_rel)
        && !is_updatable_cursor(root)
        && let Some(cheapest_path) = get_cheapest_path(rel)
        && let Some(path) = build_columnar_path(rel, row_path, row_path.read().rows, specification)
    {
        offer_path(rel, path, cheapest_path);
    }
}

pub fn add_ordered_paths(root: Root, input_rel: Rel, rel: Rel) {
    if root.read().sort_pathkeys.is_null() || is_updatable_cursor(root) {
        return;
    }
    // SAFETY: `parse` is the query, and its target list has at least the sort keys.
    let (has_limit, outputs) = unsafe {
        (
            !(*root.read().parse).limitCount.is_null(),
            Expr::new(root.read().processed_tlist),
        )
    };
    // PostgreSQL postpones a volatile function until after the sort, but not one in a subquery.
    if has_volatile_subquery(root, outputs) {
        return add_note(input_rel, "sort", &Unsupported::new("volatile functions"));
    }
    let row_path = get_cheapest_path(input_rel).filter(|path| has_limit && is_worthwhile(path));
    if let Some((row_path, input)) =
        row_path.and_then(|path| Some((path, specify_input(root, input_rel)?)))
    {
        match specify_top_n(root, &input) {
            Ok(specification) => add_sorted_path(root, rel, row_path, specification),
            Err(reason) => add_note(input_rel, "LIMIT", &reason),
        }
    }
    // A limit is already pushed down above, unless the select list has subqueries.
    let is_new =
        |input: &ScanSpecification| !has_limit || input.scan_columns != input.fragment.outputs;
    if let Some((row_path, input)) =
        specify_select_list(root, input_rel).filter(|(_, input)| is_new(input))
    {
        let top_n = has_limit
            .then(|| specify_top_n(root, &input).ok())
            .flatten();
        add_sorted_path(root, rel, row_path, top_n.unwrap_or(input));
    }
    super::sort::add_sort_path(root, input_rel, rel);
}

pub fn specify_input(root: Root, input_rel: Rel) -> Option<ScanSpecification> {
    let last_specification = read_state(input_rel, |state| state.specifications.last().cloned());
    let specification = match last_specification.flatten() {
        Some(specification) => Some(ScanSpecification::clone(&specification)),
        _ if is_scan_or_join(input_rel) => specify_relation(root, input_rel).ok(),
        _ => None,
    };
    specification.filter(|input| {
        !is_scan_or_join(input_rel) || check_input_order(root, &input.fragment.source).is_ok()
    })
}

fn specify_top_n(root: Root, input: &ScanSpecification) -> Result<ScanSpecification, Unsupported> {
    if !input.residual_conditions.is_empty() {
        return Err(Unsupported::new("an input that PostgreSQL filters"));
    }
    let mut top_n = describe_top_n(root)?;
    let outputs = input
        .scan_columns
        .iter()
        .copied()
        .zip(input.fragment.outputs.iter().copied());
    let lowered_outputs: Vec<_> = outputs
        .filter(|(column, output)| column != output)
        .collect();
    for clause in &mut top_n.clauses {
        clause.key = clause.key.substitute(&lowered_outputs);
    }
    let limit = estimate_count(top_n.limit) + top_n.offset.map_or(0.0, estimate_count);
    Ok(ScanSpecification {
        fragment: check_fragment(Fragment {
            top_n: Some(top_n),
            ..input.fragment.clone()
        })?,
        scan_columns: input.scan_columns.clone(),
        residual_conditions: Vec::new(),
        remote_cost: input.remote_cost + input.transferred_row_count,
        transferred_row_count: input.transferred_row_count.min(limit),
        page_cost: 0.0,
    })
}

/// Estimates a limit or an offset. `limit_tuples` is unknown above an aggregation.
fn estimate_count(node: Expr) -> f64 {
    match node.downcast::<pg_sys::Const>() {
        Some(constant) if !constant.constisnull => constant.constvalue.value() as f64,
        _ => DEFAULT_LIMIT,
    }
}

fn add_sorted_path(
    root: Root,
    rel: Rel,
    row_path: Pointer<Path>,
    specification: ScanSpecification,
) {
    let row_count = specification
        .transferred_row_count
        .min(row_path.read().rows);
    let (Some(sorted_path), Some(path)) = (
        get_cheapest_path(rel),
        build_columnar_path(rel, row_path, row_count, specification),
    ) else {
        return;
    };
    let (root_pointer, rel_pointer) = (root.as_ptr(), rel.as_ptr());
    // SAFETY: The arguments are planner structures. The path has the target of the input relation,
    // which includes the sort keys, so this repeats what `create_ordered_paths` does.
    let path = unsafe {
        let keys = root.read().sort_pathkeys;
        let mut path = pg_sys::create_sort_path(
            root_pointer,
            rel_pointer,
            path.as_ptr(),
            keys,
            root.read().limit_tuples,
        )
        .cast::<pg_sys::Path>();
        if (*path).pathtarget != sorted_path.read().pathtarget {
            path = pg_sys::create_projection_path(
                root_pointer,
                rel_pointer,
                path,
                sorted_path.read().pathtarget,
            )
            .cast();
        }
        Pointer::new(path)
    };
    offer_path(rel, path, sorted_path);
}

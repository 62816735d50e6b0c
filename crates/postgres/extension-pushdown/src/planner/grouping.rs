//! Columnar paths for aggregation and DISTINCT.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, NodeTag, Path};

use super::describe::{describe_grouping, describe_input, lower_grouping};
use super::local_plan::get_subquery_root;
use super::path::{
    ScanSpecification, add_columnar_path, build_columnar_path, get_cheapest_path, is_worthwhile,
    offer_path, specify_relation,
};
use super::state::add_note;
use super::{Rel, Root};
use crate::fragment::Fragment;
use crate::nodes::{Expr, Pointer, build_list, read_expressions};
use crate::translate::Unsupported;

/// `having` is `None` for `SELECT DISTINCT`.
pub fn add_grouping_path(root: Root, input_rel: Rel, rel: Rel, having: Option<Vec<Expr>>) {
    // The hook also runs for each partition of a partitionwise aggregation.
    let row_path = get_cheapest_path(rel).filter(|path| {
        rel.read().reloptkind == pg_sys::RelOptKind::RELOPT_UPPER_REL && is_worthwhile(path)
    });
    let Some(row_path) = row_path else {
        return;
    };
    let operation = if having.is_some() {
        "aggregation"
    } else {
        "DISTINCT"
    };
    match specify_grouping(root, input_rel, rel, row_path, having) {
        Ok(specification) => {
            let row_count = specification.transferred_row_count;
            if let Some(path) = build_columnar_path(rel, row_path, row_count, specification) {
                offer_path(rel, path, row_path);
            }
        }
        Err(reason) => add_note(input_rel, operation, &reason),
    }
}

/// PostgreSQL moves grouping sets into a subquery, and `HAVING` becomes a filter of its relation `rel`.
pub fn add_group_filter_path(root: Root, rel: Rel) {
    // SAFETY: `parse` is the query.
    let has_sets = |level: Root| unsafe { !(*level.read().parse).groupingSets.is_null() };
    if get_subquery_root(rel).is_some_and(has_sets)
        && !rel.read().baserestrictinfo.is_null()
        && let Some(row_path) = get_cheapest_path(rel)
        && let Ok(specification) = specify_relation(root, rel)
        && !specification.fragment.is_ordered
    {
        add_columnar_path(rel, row_path, specification);
    }
}

fn specify_grouping(
    root: Root,
    input_rel: Rel,
    rel: Rel,
    row_path: Pointer<Path>,
    having: Option<Vec<Expr>>,
) -> Result<ScanSpecification, Unsupported> {
    let mut source = describe_input(root, input_rel)?;
    let (is_distinct, having) = (having.is_none(), having.unwrap_or_default());
    // SAFETY: Every path has a target, which lists expressions.
    let mut local_expressions = unsafe { read_expressions((*row_path.read().pathtarget).exprs) };
    local_expressions.extend(&having);
    let mut grouping = describe_grouping(root, &source, is_distinct, &local_expressions)?;
    let scan_columns = grouping.list_outputs();
    let group_count =
        estimate_group_count(root, &grouping.keys, input_rel.read().rows).min(row_path.read().rows);
    let replacements = lower_grouping(root, &mut source, &mut grouping)?;
    let specify = |conditions: &[Expr]| {
        let mut grouping = grouping.clone();
        grouping.conditions = conditions
            .iter()
            .map(|node| node.substitute(&replacements))
            .collect();
        let fragment = Fragment {
            outputs: grouping.list_outputs(),
            grouping: Some(grouping),
            ..Fragment::new(source.clone(), Vec::new())
        };
        ScanSpecification::new(root, fragment, scan_columns.clone(), group_count)
    };
    specify(&having).or_else(|reason| {
        let specification = specify(&[])?;
        add_note(rel, "HAVING", &reason);
        Ok(ScanSpecification {
            residual_conditions: having,
            ..specification
        })
    })
}

/// PostgreSQL assumes that a function has as many distinct values as its argument. For a function
/// of a timestamp, such as `date_trunc`, that is one group per row, and sorting those groups would
/// look more expensive than a parallel row plan. Such a key gets the default for unknown values instead.
fn estimate_group_count(root: Root, keys: &[Expr], input_row_count: f64) -> f64 {
    let is_timestamp_column = |node: Expr| {
        node.get_tag() == NodeTag::T_Var
            && [pg_sys::TIMESTAMPOID, pg_sys::TIMESTAMPTZOID].contains(&node.get_base_type())
    };
    let (period_keys, other_keys): (Vec<Expr>, Vec<Expr>) = keys
        .iter()
        .partition(|key| key.get_tag() == NodeTag::T_FuncExpr && key.contains(is_timestamp_column));
    if period_keys.is_empty() {
        return f64::INFINITY;
    }
    let other_keys = build_list(other_keys.into_iter().map(Expr::as_ptr::<pg_sys::Node>));
    // SAFETY: The list holds expressions of this query, and both output arguments are optional.
    let other_count = unsafe {
        pg_sys::estimate_num_groups(
            root.as_ptr(),
            other_keys,
            input_row_count,
            null_mut(),
            null_mut(),
        )
    };
    other_count * f64::from(pg_sys::DEFAULT_NUM_DISTINCT).powi(period_keys.len() as i32)
}

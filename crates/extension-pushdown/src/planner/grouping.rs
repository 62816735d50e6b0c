//! Columnar paths for aggregation and DISTINCT.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, GroupPathExtraData, List, NodeTag};

use super::candidate::{add_note, get_candidate, is_large};
use super::path::{
    ScanSpecification, build_columnar_path, estimate_vectorized_cost, get_cheapest_path, offer_path,
};
use super::{Rel, Root};
use crate::fragment::{Fragment, Source};
use crate::nodes::{Expr, Pointer, build_list, insert_unique, read_expressions, read_list};
use crate::translate::{Unsupported, check_fragment, check_grouping_operator};

pub fn add_aggregation_path(
    root: Root,
    input_rel: Rel,
    rel: Rel,
    extra: Pointer<GroupPathExtraData>,
) {
    // The hook also runs for each partition of a partitionwise aggregation.
    if rel.reloptkind != pg_sys::RelOptKind::RELOPT_UPPER_REL || !is_large(input_rel) {
        return;
    }
    // SAFETY: `parse` is the query, and a preprocessed HAVING clause is a list of conditions.
    let (query, having) = unsafe { (&*root.parse, read_expressions(extra.havingQual.cast())) };
    let result = if query.groupingSets.is_null() {
        add_grouped_path(root, input_rel, rel, query.groupClause, having)
    } else {
        Err(Unsupported::new("grouping sets"))
    };
    result.unwrap_or_else(|reason| add_note(input_rel, "aggregation", &reason));
}

pub fn add_distinct_path(root: Root, input_rel: Rel, rel: Rel) {
    // SAFETY: `parse` is the query.
    let query = unsafe { &*root.parse };
    if is_large(input_rel) && !query.hasDistinctOn {
        add_grouped_path(root, input_rel, rel, query.distinctClause, Vec::new())
            .unwrap_or_else(|reason| add_note(input_rel, "DISTINCT", &reason));
    }
}

fn add_grouped_path(
    root: Root,
    input_rel: Rel,
    rel: Rel,
    group_clauses: *mut List,
    having: Vec<Expr>,
) -> Result<(), Unsupported> {
    let (Some(candidate), Some(row_path)) = (get_candidate(input_rel), get_cheapest_path(rel))
    else {
        return Ok(());
    };
    let candidate = candidate?;
    // SAFETY: Every path has a target, which lists expressions.
    let mut local_expressions = unsafe { read_expressions((*row_path.pathtarget).exprs) };
    local_expressions.extend(&having);
    let keys = list_group_keys(root, group_clauses)?;
    let group_count = estimate_group_count(root, &keys, input_rel.rows).min(row_path.rows);
    let outputs = list_outputs(keys, &local_expressions, &candidate.source)?;
    let remote_cost = candidate.cost + estimate_vectorized_cost(input_rel.rows, outputs.len());
    let fragment = Fragment {
        is_grouped: true,
        ..Fragment::new(candidate.source.clone(), outputs)
    };
    let filtered_fragment = Fragment {
        group_conditions: having.clone(),
        ..fragment.clone()
    };
    let (fragment, residual_conditions) = match check_fragment(filtered_fragment) {
        Ok(fragment) => (fragment, Vec::new()),
        Err(reason) => {
            let fragment = check_fragment(fragment)?;
            add_note(rel, "HAVING", &reason);
            (fragment, having)
        }
    };
    let specification = ScanSpecification {
        fragment,
        residual_conditions,
        remote_cost,
        transferred_row_count: group_count,
    };
    if let Some(path) = build_columnar_path(rel, row_path, group_count, specification) {
        offer_path(rel, path, row_path);
    }
    Ok(())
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

/// Omits constant keys, which do not change the groups and which PostgreSQL evaluates itself.
fn list_group_keys(root: Root, group_clauses: *mut List) -> Result<Vec<Expr>, Unsupported> {
    let mut keys = Vec::new();
    // SAFETY: The list holds sort clauses.
    for clause in unsafe { read_list::<pg_sys::SortGroupClause>(group_clauses) } {
        // SAFETY: Each clause refers to an expression of the target list.
        let key = unsafe {
            Expr::new(pg_sys::get_sortgroupclause_expr(
                clause.as_ptr(),
                root.processed_tlist,
            ))
        };
        if !key.is_runtime_constant() {
            check_grouping_operator(clause.eqop, key, key.get_collation())?;
            insert_unique(&mut keys, key);
        }
    }
    if keys.is_empty() && !group_clauses.is_null() {
        return Err(Unsupported::new("grouping by constants only"));
    }
    Ok(keys)
}

/// Returns the keys and then the aggregates from which PostgreSQL can compute `expressions`.
fn list_outputs(
    mut keys: Vec<Expr>,
    expressions: &[Expr],
    source: &Source,
) -> Result<Vec<Expr>, Unsupported> {
    let declared_key_count = keys.len();
    let mut aggregates = Vec::new();
    for expression in expressions {
        expression.walk(|node| {
            match node.get_tag() {
                _ if keys.contains(&node) => {}
                NodeTag::T_Aggref => _ = insert_unique(&mut aggregates, node),
                // An ungrouped column depends on a grouped primary key, so it can be a key too.
                // Translation rejects the other two node types.
                NodeTag::T_Var | NodeTag::T_PlaceHolderVar | NodeTag::T_GroupingFunc => {
                    keys.push(node)
                }
                _ => return true,
            }
            false
        });
    }
    // A primary key is not unique across inheritance children.
    let has_children = source
        .list_tables()
        .iter()
        .any(|table| table.leaf_oids.len() > 1);
    if keys.len() > declared_key_count && has_children {
        return Err(Unsupported::new(
            "ungrouped columns of a table with children",
        ));
    }
    if keys.is_empty() && aggregates.is_empty() {
        return Err(Unsupported::new("aggregation without keys or aggregates"));
    }
    Ok([keys, aggregates].concat())
}

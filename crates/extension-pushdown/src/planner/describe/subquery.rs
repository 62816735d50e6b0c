//! Subqueries in `FROM`, CTEs and `UNION ALL`.

use std::ffi::CStr;
use std::rc::Rc;

use pgrx::pg_sys::{self, CommonTableExpr, RTEKind};

use super::condition::apply_restrictions;
use super::query::{describe_query_clauses, describe_query_source, finish_query};
use super::subplan::{SubplanScope, get_subplan_root};
use super::table::{get_alias, list_children};
use super::{Description, describe_input, get_range_entry};
use crate::fragment::Fragment;
use crate::nodes::{Expr, Pointer, read_c_string, read_expressions, read_integers, read_list};
use crate::planner::join_order::{estimate_fragment_cost, optimize_fragment};
use crate::planner::{Rel, Root};
use crate::source::{Input, Source, SubquerySource};
use crate::translate::Unsupported;

/// `row_count` is the estimated number of rows of all branches.
pub fn build_subquery_source(subquery: SubquerySource, row_count: f64) -> Source {
    let branch_row_count = row_count / subquery.branches.len() as f64;
    let estimate_cost = |branch| estimate_fragment_cost(branch, branch_row_count);
    Source {
        cost: subquery.branches.iter().map(estimate_cost).sum(),
        input: Input::Subquery(Rc::new(subquery)),
        predicates: Vec::new(),
        partial_group_key: None,
        row_count: row_count.max(1.0),
    }
}

/// Returns whether two evaluations of `fragment` return equal rows. A limit chooses among ties, and
/// a floating-point aggregate depends on the order of the rows.
pub fn is_repeatable(fragment: &Fragment) -> bool {
    let is_float =
        |node: &Expr| [pg_sys::FLOAT4OID, pg_sys::FLOAT8OID].contains(&node.get_base_type());
    let mut aggregates = (fragment.grouping.iter()).flat_map(|grouping| &grouping.aggregates);
    fragment.top_n.is_none()
        && !aggregates.any(is_float)
        && (fragment.source.list_branches().into_iter()).all(is_repeatable)
}

pub fn describe_subquery(root: Root, rel: Rel) -> Result<Description, Unsupported> {
    let entry = get_range_entry(root, rel);
    let branches = match entry.rtekind {
        RTEKind::RTE_CTE => vec![describe_cte(root, rel)?],
        _ if entry.inh => describe_union_branches(root, rel)?,
        // SAFETY: The planner has planned a subquery that is not empty.
        _ => vec![describe_query(unsafe { Pointer::new(rel.subroot) })?],
    };
    // SAFETY: Every range table entry has a list of column names.
    let column_names = unsafe {
        (read_list::<pg_sys::String>((*entry.eref).colnames).iter())
            .map(|name| read_c_string(name.sval))
            .collect()
    };
    let subquery = SubquerySource {
        range_index: rel.relid as i32,
        alias: get_alias(root, rel),
        column_names,
        branches,
    };
    let source = build_subquery_source(subquery, rel.tuples.max(rel.rows));
    Ok(match entry.rtekind {
        // The planner has moved the conditions into the branches.
        _ if entry.inh => Description::new(source),
        // If a subquery in a condition reads the same CTE, scan nodes then compute it only once.
        RTEKind::RTE_CTE => apply_restrictions(root, rel, source, SubplanScope::InitPlans),
        _ => apply_restrictions(root, rel, source, SubplanScope::Subplans),
    })
}

fn describe_query(root: Root) -> Result<Fragment, Unsupported> {
    let fragment = describe_query_clauses(root, describe_query_source(root)?)?;
    finish_query(root, fragment, &[])
}

fn describe_cte(root: Root, rel: Rel) -> Result<Fragment, Unsupported> {
    let entry = get_range_entry(root, rel);
    if entry.self_reference {
        return Err(Unsupported::new("recursive CTEs"));
    }
    // SAFETY: This is the lookup of `set_cte_pathlist`, which has succeeded.
    let (definition, plan_id) = unsafe {
        let owner = (0..entry.ctelevelsup).fold(root, |level, _| Pointer::new(level.parent_root));
        (read_list::<CommonTableExpr>((*owner.parse).cteList).into_iter())
            .zip(read_integers(owner.cte_plan_ids))
            .find(|(cte, _)| CStr::from_ptr(cte.ctename) == CStr::from_ptr(entry.ctename))
            .expect("the CTE has a plan")
    };
    let fragment = describe_query(get_subplan_root(root, plan_id))?;
    // All references, and all rescans of one, must see the same rows.
    let is_read_once = definition.cterefcount == 1 && root.parent_root.is_null();
    match is_read_once || is_repeatable(&fragment) {
        true => Ok(fragment),
        false => Err(Unsupported::new(
            "a shared CTE with LIMIT or floating-point aggregates",
        )),
    }
}

fn describe_union_branches(root: Root, rel: Rel) -> Result<Vec<Fragment>, Unsupported> {
    let describe_branch = |(child, link): (Rel, Pointer<pg_sys::AppendRelInfo>)| {
        // SAFETY: The list has an expression for each column of the union.
        let outputs = unsafe { read_expressions(link.translated_vars) };
        if outputs.iter().any(|output| output.is_volatile()) {
            return Err(Unsupported::new("volatile functions"));
        }
        Ok(optimize_fragment(Fragment::new(
            describe_input(root, child)?,
            outputs,
        )))
    };
    list_children(root, rel)
        .into_iter()
        .map(describe_branch)
        .collect()
}

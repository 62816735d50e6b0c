//! Subqueries in `FROM`, CTEs and `UNION ALL`.

use std::ffi::CStr;
use std::rc::Rc;

use pgrx::pg_sys::{self, CommonTableExpr, RTEKind};

use super::condition::apply_restrictions;
use super::local::{list_column_names, list_local_origins};
use super::query::describe_query;
use super::subplan::{SubplanScope, get_subplan_root};
use super::table::{get_alias, list_children};
use super::{Description, describe_input, get_range_entry};
use crate::fragment::{Fragment, SharedCte};
use crate::nodes::{Pointer, read_expressions, read_integers, read_list};
use crate::order_sensitivity::is_fragment_order_sensitive;
use crate::planner::join_order::{estimate_fragment_cost, optimize_level_fragment};
use crate::planner::volatility::{has_volatile_subplan, reject_volatile_functions};
use crate::planner::{Rel, Root, list_enclosing_levels};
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

pub fn describe_subquery(root: Root, rel: Rel) -> Result<Description, Unsupported> {
    let entry = get_range_entry(root, rel);
    let branches = match entry.read().rtekind {
        RTEKind::RTE_CTE => vec![describe_cte(root, rel)?],
        _ if entry.read().inh => describe_union_branches(root, rel)?,
        // SAFETY: The planner has planned a subquery that is not empty.
        _ => vec![describe_query(unsafe { Pointer::new(rel.read().subroot) })?],
    };
    let subquery = SubquerySource {
        range_index: rel.read().relid as i32,
        alias: get_alias(root, rel),
        column_names: list_column_names(entry),
        branches,
    };
    let source = build_subquery_source(subquery, rel.read().tuples.max(rel.read().rows));
    Ok(match entry.read().rtekind {
        // The planner has moved the conditions into the branches.
        _ if entry.read().inh => Description::new(source),
        // If a subquery in a condition reads the same CTE, scan nodes then compute it only once.
        RTEKind::RTE_CTE => apply_restrictions(root, rel, source, SubplanScope::InitPlans),
        _ => apply_restrictions(root, rel, source, SubplanScope::Subplans),
    })
}

/// Returns how many times the query level `root` names the CTE of `entry`.
fn count_references(root: Root, entry: Pointer<pg_sys::RangeTblEntry>) -> i32 {
    let is_same_cte = |other: &Pointer<pg_sys::RangeTblEntry>| {
        let (entry, other) = (entry.read(), other.read());
        // SAFETY: An entry of a CTE has its name.
        let has_same_name =
            || unsafe { CStr::from_ptr(other.ctename) == CStr::from_ptr(entry.ctename) };
        other.rtekind == RTEKind::RTE_CTE
            && other.ctelevelsup == entry.ctelevelsup
            && has_same_name()
    };
    // SAFETY: `parse` is the query.
    let entries = unsafe { read_list((*root.read().parse).rtable) };
    entries.into_iter().filter(is_same_cte).count() as i32
}

/// Returns whether computing `fragment` again costs more than passing its rows through PostgreSQL.
fn is_small_summary(fragment: &Fragment, rel: Rel) -> bool {
    /// In nanoseconds of scan node time, of which several pass at once.
    const LOCAL_ROW_COST: f64 = 20_000.0;
    estimate_fragment_cost(fragment, rel.read().tuples) > rel.read().tuples * LOCAL_ROW_COST
}

/// Returns the definition and the plan ID of the CTE of `entry`, which is not a self-reference.
pub fn find_cte(
    root: Root,
    entry: Pointer<pg_sys::RangeTblEntry>,
) -> (Pointer<CommonTableExpr>, i32) {
    // SAFETY: This is the lookup of `set_cte_pathlist`, which has succeeded.
    unsafe {
        let owner = (0..entry.read().ctelevelsup)
            .fold(root, |level, _| Pointer::new(level.read().parent_root));
        (read_list::<CommonTableExpr>((*owner.read().parse).cteList).into_iter())
            .zip(read_integers(owner.read().cte_plan_ids))
            .find(|(cte, _)| {
                CStr::from_ptr(cte.read().ctename) == CStr::from_ptr(entry.read().ctename)
            })
            .expect("the CTE has a plan")
    }
}

fn describe_cte(root: Root, rel: Rel) -> Result<Fragment, Unsupported> {
    let entry = get_range_entry(root, rel);
    if entry.read().self_reference {
        return Err(Unsupported::new("recursive CTEs"));
    }
    let (definition, plan_id) = find_cte(root, entry);
    let mut fragment = describe_query(get_subplan_root(root, plan_id))?;
    fragment.shared_cte = (definition.read().cterefcount > 1).then(|| SharedCte {
        plan_id,
        reference_count: definition.read().cterefcount as usize,
        cost: estimate_fragment_cost(&fragment, rel.read().tuples),
    });
    // Another query level can become another scan. PostgreSQL then keeps a small result for both.
    if definition.read().cterefcount > count_references(root, entry)
        && is_small_summary(&fragment, rel)
    {
        return Err(Unsupported::new("sharing a CTE between scans"));
    }
    // All references, and all rescans of one, must see the same rows. Neither is counted in
    // `cterefcount`, which the parser sets before the planner inlines other CTEs.
    match has_one_result(&fragment)
        && (fragment.runtime_constants.is_empty() || !may_change_settings(root))
    {
        true => Ok(fragment),
        false => Err(Unsupported::new(
            "a materialized CTE whose rows can differ between evaluations",
        )),
    }
}

/// Returns whether `fragment` leaves no choice to its plan, on scan nodes or on pages.
pub fn has_one_result(fragment: &Fragment) -> bool {
    list_local_origins(&fragment.source).all(|origin| origin.is_repeatable)
        && !is_fragment_order_sensitive(fragment)
}

/// Returns whether the statement has a volatile function, such as `set_config`.
fn may_change_settings(root: Root) -> bool {
    // SAFETY: `parse` is the query of a level.
    let is_volatile =
        |level: Root| unsafe { pg_sys::contain_volatile_functions(level.read().parse.cast()) };
    has_volatile_subplan(root) || list_enclosing_levels(root).any(is_volatile)
}

fn describe_union_branches(root: Root, rel: Rel) -> Result<Vec<Fragment>, Unsupported> {
    let describe_branch = |(child, link): (Rel, Pointer<pg_sys::AppendRelInfo>)| {
        // SAFETY: The list has an expression for each column of the union.
        let outputs = unsafe { read_expressions(link.read().translated_vars) };
        reject_volatile_functions(root, outputs.iter().copied())?;
        let fragment = Fragment::new(describe_input(root, child)?, outputs);
        Ok(optimize_level_fragment(root, fragment))
    };
    list_children(root, rel)
        .into_iter()
        .map(describe_branch)
        .collect()
}

//! `GROUP BY`, grouping sets and `DISTINCT`.

use pgrx::pg_sys::{self, List, NodeTag, SortGroupClause};

use super::query::get_sort_expression;
use crate::fragment::{Grouping, GroupingCall};
use crate::nodes::{Expr, insert_unique, read_cells, read_integers, read_list};
use crate::planner::Root;
use crate::source::Source;
use crate::translate::{Unsupported, check_grouping_operator};

/// Returns the distinct keys of `clauses`, and the `tleSortGroupRef` of each. It omits constants,
/// which do not change the groups and which PostgreSQL evaluates itself.
///
/// # Safety
/// `clauses` must be the `GROUP BY` or `DISTINCT` list of `root`.
pub unsafe fn list_keys(
    root: Root,
    clauses: *mut List,
) -> Result<(Vec<Expr>, Vec<i32>), Unsupported> {
    let (mut keys, mut references) = (Vec::new(), Vec::new());
    // SAFETY: The caller guarantees the element type.
    for clause in unsafe { read_list::<SortGroupClause>(clauses) } {
        let key = get_sort_expression(root, clause);
        if !key.is_runtime_constant() && !keys.contains(&key) {
            check_grouping_operator(clause.eqop, key, key.get_collation())?;
            keys.push(key);
            references.push(clause.tleSortGroupRef as i32);
        }
    }
    if keys.is_empty() && !clauses.is_null() {
        return Err(Unsupported::new("grouping by constants only"));
    }
    Ok((keys, references))
}

/// Returns the grouping from whose outputs PostgreSQL can compute `expressions`. `is_distinct`
/// selects the `DISTINCT` clause of `root`, instead of its `GROUP BY`.
pub fn describe_grouping(
    root: Root,
    source: &Source,
    is_distinct: bool,
    expressions: &[Expr],
) -> Result<Grouping, Unsupported> {
    // SAFETY: `parse` is the query.
    let query = unsafe { &*root.parse };
    let clauses = if is_distinct {
        query.distinctClause
    } else {
        query.groupClause
    };
    // SAFETY: Both lists hold clauses of this query.
    let (keys, references) = unsafe { list_keys(root, clauses)? };
    let mut grouping = Grouping {
        keys,
        ..Grouping::default()
    };
    let calls = add_outputs(&mut grouping, expressions);
    // An ungrouped column depends on a grouped primary key, which is not unique across children.
    let has_ungrouped_columns = grouping.keys.len() > references.len();
    if has_ungrouped_columns && (source.list_tables().iter()).any(|table| table.leaf_oids.len() > 1)
    {
        return Err(Unsupported::new(
            "ungrouped columns of a table with children",
        ));
    }
    if grouping.keys.is_empty() && grouping.aggregates.is_empty() {
        return Err(Unsupported::new("aggregation without keys or aggregates"));
    }
    let find_keys = |list| {
        // SAFETY: Grouping sets and the arguments of `GROUPING` are lists of references.
        (unsafe { read_integers(list) }.iter())
            .map(|reference| references.iter().position(|other| other == reference))
            .collect::<Option<Vec<_>>>()
            .ok_or_else(|| Unsupported::new("grouping sets with constant or repeated keys"))
    };
    // SAFETY: The planner has expanded the sets into lists, of which the empty one is null.
    let sets = unsafe {
        read_cells(query.groupingSets)
            .iter()
            .map(|cell| cell.ptr_value.cast())
    };
    if !is_distinct {
        grouping.sets = sets.map(find_keys).collect::<Result<_, _>>()?;
    }
    if grouping.sets.len() == 1 && grouping.sets[0].len() == references.len() {
        grouping.sets.clear();
    }
    if has_ungrouped_columns && !grouping.sets.is_empty() {
        return Err(Unsupported::new("grouping sets with ungrouped columns"));
    }
    for call in calls {
        let function = call.downcast::<pg_sys::GroupingFunc>();
        let function = function.filter(|_| !grouping.sets.is_empty());
        let function =
            function.ok_or_else(|| Unsupported::new("GROUPING without grouping sets"))?;
        let key_indexes = find_keys(function.refs)?;
        grouping.calls.push(GroupingCall { call, key_indexes });
    }
    Ok(grouping)
}

/// Adds the aggregates and the ungrouped columns of `expressions`, and returns the `GROUPING` calls.
fn add_outputs(grouping: &mut Grouping, expressions: &[Expr]) -> Vec<Expr> {
    let mut calls = Vec::new();
    for expression in expressions {
        expression.walk(|node| {
            match node.get_tag() {
                _ if grouping.keys.contains(&node) => {}
                NodeTag::T_Aggref => _ = insert_unique(&mut grouping.aggregates, node),
                NodeTag::T_GroupingFunc => _ = insert_unique(&mut calls, node),
                // Translation rejects a placeholder.
                NodeTag::T_Var | NodeTag::T_PlaceHolderVar => grouping.keys.push(node),
                _ => return true,
            }
            false
        });
    }
    calls
}

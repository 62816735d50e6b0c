//! `GROUP BY`, grouping sets and `DISTINCT`.

use pgrx::pg_sys::{self, List, NodeTag, SortGroupClause};

use super::query::{find_top_relation, get_sort_expression};
use super::unnest::lower_set_call;
use super::window::estimate_key_count;
use crate::fragment::{Grouping, GroupingCall};
use crate::node_builders::{build_expression_list, build_key_label};
use crate::nodes::{Expr, insert_unique, read_cells, read_integers, read_list};
use crate::planner::Root;
use crate::source::{Input, Source};
use crate::translate::{Unsupported, check_grouping_operator};

unsafe extern "C-unwind" {
    fn check_functional_grouping(
        relation_oid: pg_sys::Oid,
        range_index: pg_sys::Index,
        levels_up: pg_sys::Index,
        keys: *mut List,
        constraint_oids: *mut *mut List,
    ) -> bool;
}

/// Returns the distinct keys of `clauses`, and the `tleSortGroupRef` of each. It omits constants,
/// which do not change the groups and which PostgreSQL evaluates itself.
///
/// # Safety
/// `clauses` must be the `GROUP BY` or `DISTINCT` list of `root`.
unsafe fn list_keys(root: Root, clauses: *mut List) -> Result<(Vec<Expr>, Vec<i32>), Unsupported> {
    let (mut keys, mut references) = (Vec::new(), Vec::new());
    // SAFETY: The caller guarantees the element type.
    for clause in unsafe { read_list::<SortGroupClause>(clauses) } {
        let key = get_sort_expression(root, clause);
        if !key.is_runtime_constant() && !keys.contains(&key) {
            check_grouping_operator(clause.read().eqop, key, key.get_collation())?;
            keys.push(key);
            references.push(clause.read().tleSortGroupRef as i32);
        }
    }
    if keys.is_empty() && !clauses.is_null() {
        // Unlike an aggregation without keys, this has no group if there is no row.
        keys.push(crate::node_builders::build_null_boolean());
        references.push(0);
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
    let query = unsafe { &*root.read().parse };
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
    // PostgreSQL takes an ungrouped column from any row of the group. Its planner also produces such
    // columns, by splitting or rewriting a copy of a key, and those vary within a group.
    let (keys, ungrouped_columns) = grouping.keys.split_at(references.len());
    if !(ungrouped_columns.iter()).all(|&column| has_grouped_primary_key(root, column, keys)) {
        return Err(Unsupported::new(
            "an expression that reads the inputs of a group key",
        ));
    }
    // A primary key is not unique across inheritance children.
    let has_ungrouped_columns = !ungrouped_columns.is_empty();
    let range_indexes: Vec<_> = ungrouped_columns
        .iter()
        .flat_map(|column| column.list_range_indexes())
        .collect();
    let mut lacks_unique_key = false;
    source.walk(&mut |source| {
        lacks_unique_key |= matches!(&source.input, Input::Table(table)
            if range_indexes.contains(&table.range_index) && table.unique_indexes.is_empty());
    });
    if lacks_unique_key {
        return Err(Unsupported::new(
            "ungrouped columns of a table with children",
        ));
    }
    if grouping.keys.is_empty() && grouping.aggregates.is_empty() {
        return Err(Unsupported::new("aggregation without keys or aggregates"));
    }
    grouping.counts_by_bitmaps = has_many_distinct_values(root, &grouping);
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

/// Returns whether `column` belongs to a table whose primary key is part of `keys`.
fn has_grouped_primary_key(root: Root, column: Expr, keys: &[Expr]) -> bool {
    let Some(var) = column.downcast::<pg_sys::Var>() else {
        return false;
    };
    let (keys, mut constraint_oids) = (build_expression_list(keys), std::ptr::null_mut());
    // SAFETY: A column of the query has an entry in the array, and `keys` lists expressions.
    unsafe {
        let entry = **root.read().simple_rte_array.add(var.varno as usize);
        entry.rtekind == pg_sys::RTEKind::RTE_RELATION
            && pg_sys::ffi::pg_guard_ffi_boundary(|| {
                check_functional_grouping(
                    entry.relid,
                    var.varno as u32,
                    0,
                    keys,
                    &mut constraint_oids,
                )
            })
    }
}

fn has_many_distinct_values(root: Root, grouping: &Grouping) -> bool {
    const MIN_VALUE_COUNT: f64 = 10_000.0;
    const MAX_GROUP_COUNT: f64 = 2000.0;
    let mut calls = grouping.aggregates.iter().filter(|call| {
        call.downcast::<pg_sys::Aggref>()
            .is_some_and(|call| !call.aggdistinct.is_null())
    });
    let has_many_values = |column| estimate_key_count(root, &[column]) >= MIN_VALUE_COUNT;
    calls.any(|call| call.list_vars().into_iter().any(has_many_values))
        && find_top_relation(root).is_some_and(|rel| rel.read().rows >= MIN_VALUE_COUNT)
        && estimate_key_count(root, &grouping.keys) <= MAX_GROUP_COUNT
}

/// Replaces the subqueries, placeholders and set-returning calls in the keys and aggregates of
/// `grouping`, with joins above `source`. Returns each changed expression with its replacement.
pub fn lower_grouping(
    root: Root,
    source: &mut Source,
    grouping: &mut Grouping,
) -> Result<Vec<(Expr, Expr)>, Unsupported> {
    let mut replacements = Vec::new();
    let nullable_key_count = if grouping.sets.is_empty() {
        0
    } else {
        grouping.keys.len()
    };
    let set_call = match grouping.sets.is_empty() {
        true => lower_set_call(root, source, &grouping.keys)?,
        false => None,
    };
    for (index, output) in (grouping.keys.iter_mut().chain(&mut grouping.aggregates)).enumerate() {
        let expression = set_call.map_or(*output, |pair| output.substitute(&[pair]));
        let mut lowered = super::lower_expression(root, source.clone(), expression)?;
        // Above grouping sets, a placeholder keeps a key apart from an equal expression.
        if index < nullable_key_count && output.contains(super::is_placeholder) {
            lowered.expression = build_key_label(lowered.expression, index);
        }
        replacements
            .extend((*output != lowered.expression).then_some((*output, lowered.expression)));
        (*source, *output) = (lowered.source, lowered.expression);
    }
    Ok(replacements)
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

                NodeTag::T_Var | NodeTag::T_PlaceHolderVar => grouping.keys.push(node),
                _ => return true,
            }
            false
        });
    }
    calls
}

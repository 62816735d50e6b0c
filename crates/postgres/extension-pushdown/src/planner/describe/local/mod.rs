//! Local inputs: small relations that only PostgreSQL can evaluate, in a join on scan nodes.

mod filter;

use std::cell::Cell;
use std::collections::HashSet;
use std::ffi::{CStr, CString};
use std::rc::Rc;

use pgrx::pg_sys::{self, RTEKind, RangeTblEntry};

use self::filter::remove_fallible_filter;
use super::condition::get_clause;
use super::subplan::{allocate_range_index, get_subplan_root};
use super::subquery::find_cte;
use super::table::{get_alias, list_children};
use super::{describe_input, get_range_entry};
use crate::fragment::Fragment;
use crate::node_builders::build_var;
use crate::nodes::{Expr, Pointer, list_entry_nodes, read_expressions, read_list};
use crate::planner::local_plan::{LocalOrigin, can_plan_twice, get_subquery_root};
use crate::planner::path_tree::get_custom_path_depth;
use crate::planner::volatility::{has_volatile_subplan, is_volatile};
use crate::planner::{Rel, Root, list_base_relations, list_enclosing_levels};
use crate::settings::MAX_LOCAL_INPUT_ROW_COUNT;
use crate::source::{Input, LocalSource, RelationNames, Source, build_column_names};
use crate::translate::{Unsupported, check_predicate, is_user_function_call};

/// The subplan repeats a part of the row path, so each level of nesting can double the plan's size.
const MAX_NESTED_SCAN_DEPTH: usize = 5;

pub fn list_column_names(entry: Pointer<RangeTblEntry>) -> Vec<CString> {
    // SAFETY: Every range table entry has a list of column names.
    unsafe {
        (read_list::<pg_sys::String>((*entry.read().eref).colnames).iter())
            .map(|name| CStr::from_ptr(name.read().sval).to_owned())
            .collect()
    }
}

/// Describes `rel` as an input of a join, for scan nodes if possible, and otherwise as a local input.
pub fn describe_join_input(root: Root, rel: Rel) -> Result<Source, Unsupported> {
    describe_input(root, rel).or_else(|reason| {
        // SAFETY: The fields are planner structures.
        let is_member = |member: &Rel| unsafe {
            pg_sys::bms_is_member(member.read().relid as i32, rel.read().relids)
        };
        let members: Vec<_> = list_base_relations(root)
            .into_iter()
            .filter(is_member)
            .collect();
        if let Some((table, predicates)) = remove_fallible_filter(root, rel)
            && let Ok(source) = describe_local_input(root, table, &[table], reason.clone())
        {
            return Ok(Source {
                predicates,
                row_count: rel.read().rows,
                ..source
            });
        }
        describe_local_input(root, rel, &members, reason)
    })
}

fn is_call(node: Expr) -> bool {
    use pg_sys::NodeTag::{T_Const, T_List, T_Var};
    !matches!(node.get_tag(), T_Const | T_List | T_Var)
}

/// Lists, series and simple filters are too common to pay for another request.
fn is_fallible(node: Expr) -> bool {
    match node.get_tag() {
        pg_sys::NodeTag::T_List => node.contains(|node| {
            is_user_function_call(node) || node.get_tag() == pg_sys::NodeTag::T_CoerceViaIO
        }),
        pg_sys::NodeTag::T_TableFunc => true,
        pg_sys::NodeTag::T_TableSampleClause => node
            .list_children()
            .into_iter()
            .any(|child| child.contains(is_call)),
        _ => node.contains(is_call) && check_predicate(node).unwrap_or(true),
    }
}

/// `members` are the base relations of `rel`, and `reason` is why scan nodes cannot evaluate it.
fn describe_local_input(
    root: Root,
    rel: Rel,
    members: &[Rel],
    reason: Unsupported,
) -> Result<Source, Unsupported> {
    let expressions = list_expressions(root, rel, members);
    let may_read_cte = (members.iter()).any(|member| {
        matches!(
            member.read().rtekind,
            RTEKind::RTE_CTE | RTEKind::RTE_SUBQUERY
        )
    });
    // The input is computed whole, and again by a row path that takes over.
    if expressions.iter().any(|&node| is_volatile(root, node))
        || (may_read_cte && has_volatile_subplan(root))
    {
        return Err(Unsupported::new("an input with volatile functions"));
    }
    let entry = get_range_entry(root, members[0]).read();
    let is_self_contained = members.len() == 1
        && match entry.rtekind {
            RTEKind::RTE_SUBQUERY => false,
            RTEKind::RTE_CTE => entry.ctelevelsup + 1 == root.read().query_level,
            _ => true,
        };
    let origin = LocalOrigin {
        root,
        rel,
        may_read_parameters: !is_self_contained
            || expressions.iter().any(|node| {
                node.contains(Expr::is_executor_parameter) || node.contains(super::is_subplan)
            }),
        can_raise_error: !is_self_contained
            || entry.rtekind == RTEKind::RTE_CTE
            || expressions.iter().any(|node| node.contains(is_call)),
        is_ordered: members.iter().any(|&member| has_sorted_query(root, member)),
        is_repeatable: members
            .iter()
            .all(|&member| has_repeatable_rows(root, member))
            && !(expressions.iter()).any(|node| {
                node.contains(|node| super::is_subplan(node) || is_user_function_call(node))
            }),
        owner: Cell::new(None),
    };
    let describe_member = |&member: &Rel| RelationNames {
        range_index: member.read().relid as i32,
        alias: get_alias(root, member),
        column_names: list_column_names(get_range_entry(root, member)),
    };
    // SAFETY: Every relation has a target, which lists expressions.
    let columns = unsafe { read_expressions((*rel.read().reltarget).exprs) };
    let needs_guard = may_read_cte || expressions.into_iter().any(is_fallible);
    if needs_guard && is_below_streaming_limit(root) {
        return Err(Unsupported::new(
            "an input that can raise an error for a row after the LIMIT",
        ));
    }
    build_local_source(
        origin,
        needs_guard,
        members.iter().map(describe_member).collect(),
        columns,
    )
    .ok_or(reason)
}

/// Returns whether a `LIMIT` lets PostgreSQL read only a part of the `FROM` clause of `root`.
fn is_below_streaming_limit(root: Root) -> bool {
    let is_streaming = |query: &pg_sys::Query| {
        !(query.hasAggs || query.hasWindowFuncs)
            && [query.groupClause, query.distinctClause, query.sortClause]
                .iter()
                .all(|clause| clause.is_null())
    };
    // SAFETY: `parse` is the query.
    (list_enclosing_levels(root).map(|level| unsafe { *level.read().parse }))
        .take_while(is_streaming)
        .any(|query| !query.limitCount.is_null())
}

/// A subquery can choose among ties, a sample is random, and a foreign table ignores the snapshot.
fn has_repeatable_rows(root: Root, rel: Rel) -> bool {
    let entry = get_range_entry(root, rel).read();
    entry.rtekind != RTEKind::RTE_SUBQUERY
        && entry.tablesample.is_null()
        && entry.relkind as u8 != pg_sys::RELKIND_FOREIGN_TABLE
        && (list_children(root, rel).into_iter()).all(|(child, _)| has_repeatable_rows(root, child))
}

/// Returns whether `rel` is a subquery or a CTE that has `ORDER BY`, or that reads such a relation.
fn has_sorted_query(root: Root, rel: Rel) -> bool {
    let (mut stack, mut visited_levels) = (vec![(root, rel)], HashSet::new());
    while let Some((root, rel)) = stack.pop() {
        let entry = get_range_entry(root, rel);
        let level = match entry.read().rtekind {
            RTEKind::RTE_CTE if !entry.read().self_reference => {
                Some(get_subplan_root(root, find_cte(root, entry).1))
            }
            _ => get_subquery_root(rel),
        };
        if let Some(level) = level.filter(|level| visited_levels.insert(level.as_ptr())) {
            // SAFETY: `parse` is the query.
            if unsafe { !(*level.read().parse).sortClause.is_null() } {
                return true;
            }
            stack.extend(
                list_base_relations(level)
                    .into_iter()
                    .map(|rel| (level, rel)),
            );
        }
    }
    false
}

/// Describes the result of the planned, uncorrelated subplan `root` as a local input.
pub fn describe_local_query(root: Root) -> Option<Fragment> {
    // SAFETY: A planned level has a query and a final relation, and its target entries hold expressions.
    let (rel, outputs) = unsafe {
        let stage = pg_sys::UpperRelationKind::UPPERREL_FINAL;
        (
            Pointer::new(pg_sys::fetch_upper_rel(
                root.as_ptr(),
                stage,
                std::ptr::null_mut(),
            )),
            super::query::list_target_expressions(root.read().processed_tlist, false),
        )
    };
    let range_index = allocate_range_index();
    let columns: Vec<_> = (outputs.iter().enumerate())
        .map(|(index, &output)| build_var(range_index, index, output))
        .collect();
    let names = RelationNames {
        range_index,
        alias: "subquery".to_owned(),
        column_names: build_column_names("column", columns.len()),
    };
    let origin = LocalOrigin {
        root,
        rel,
        may_read_parameters: true,
        can_raise_error: true,
        is_ordered: false,
        is_repeatable: false,
        owner: Cell::new(None),
    };
    let source = build_local_source(origin, true, vec![names], columns.clone())
        .filter(|_| !has_volatile_subplan(root))?;
    Some(Fragment::new(source, columns))
}

fn build_local_source(
    origin: LocalOrigin,
    needs_guard: bool,
    relations: Vec<RelationNames>,
    columns: Vec<Expr>,
) -> Option<Source> {
    let (level, path) = (origin.root.read(), origin.get_path()?);
    // SAFETY: The fields are sets of relations.
    let is_target =
        unsafe { pg_sys::bms_overlap(origin.rel.read().relids, level.all_result_relids) };
    let row_count = path.read().rows.max(1.0);
    let is_possible = !is_target
        && path.read().param_info.is_null()
        && row_count <= f64::from(MAX_LOCAL_INPUT_ROW_COUNT.get())
        && can_plan_twice(&origin)
        && get_custom_path_depth(path) <= MAX_NESTED_SCAN_DEPTH;
    is_possible.then(|| Source {
        input: Input::Local(Rc::new(LocalSource {
            relations,
            columns,
            plan_id: Cell::new(0),
            needs_guard,
            origin: Some(origin),
        })),
        predicates: Vec::new(),
        partial_group_key: None,
        row_count,
        cost: row_count,
    })
}

/// Returns the expressions, lists and queries that a plan for `rel` evaluates. `members` are its base
/// relations.
fn list_expressions(root: Root, rel: Rel, members: &[Rel]) -> Vec<Expr> {
    // SAFETY: A target lists expressions, and the lists of conditions hold `RestrictInfo` nodes.
    unsafe {
        let mut nodes = Vec::new();
        for &member in members {
            nodes.extend(read_expressions((*member.read().reltarget).exprs));
            nodes.extend(list_entry_nodes(get_range_entry(root, member)));
            nodes.extend(
                read_list(member.read().baserestrictinfo)
                    .into_iter()
                    .map(get_clause),
            );
        }
        if members.len() > 1 {
            nodes.extend(read_expressions((*rel.read().reltarget).exprs));
            let conditions = members
                .iter()
                .flat_map(|member| read_list(member.read().joininfo));
            nodes.extend(conditions.map(get_clause));
            // An equality that joins two members is not in `joininfo`.
            let operands = (read_list::<pg_sys::EquivalenceClass>(root.read().eq_classes)
                .into_iter())
            .flat_map(|class| read_list::<pg_sys::EquivalenceMember>(class.read().ec_members))
            .filter(|operand| pg_sys::bms_overlap(operand.read().em_relids, rel.read().relids));
            nodes.extend(operands.map(|operand| Expr::new(operand.read().em_expr)));
        }
        nodes
    }
}

/// Returns the origins of the local inputs of `source`.
pub fn list_local_origins(source: &Source) -> impl Iterator<Item = &LocalOrigin> {
    source
        .list_local_inputs()
        .into_iter()
        .flat_map(|input| &input.origin)
}
